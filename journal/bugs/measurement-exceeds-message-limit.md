# A valid measurement gives descriptors that no relay can receive

**Found by** an independent model, testing the limits on input.

**Symptom.** With 36 MiB of descriptions and lists, every answer to a relay exceeded 64 MiB, and no round was published.

**Cause.** Nothing bounded the encoded measurement, and an answer had every missing descriptor.

**Fix.** A file may encode to 24 MiB. An answer holds descriptors up to twice that, and the rest follow with the next one. The relay's limit is computed from that constant.

**Cost.** A measurement of 24 to 32 MiB, which could run while at most two rounds were described, is refused. Stored descriptors stay valid.

**Tests.** `TestMeasurementThatNoMessageCanCarryIsRefused`, `TestStatusWithTheLargestDescriptorsFitsARelaysLimit`.
