# A deposit refused what age's own commands print

**Found by** an independent model, testing ordinary input.

**Symptom.** `--recipient "Public key: age1..."` failed, and an armored backup got the advice to omit `--identity`.

**Cause.** Only the bare key and the binary format were known.

**Fix.** `backup` removes the label, and `restore` reads the armor. An SSH key and `--output -` get errors that name the cause.

**Cost.** None.

**Tests.** `TestDepositAcceptsWhatAgePrints`.
