# A restored collector lacked the measurement in use

**Found by** an independent model, testing the operator's tools.

**Symptom.** After a restore from a backup that preceded that measurement, `network propose` divided by zero, and `endorse` and `install` refused every successor. `approve` checked a roster against the retired measurement.

**Cause.** The node adopted the digest from a descriptor, but its settings and commands read only texts, and the last entry of the log even if that was retired.

**Fix.** Without a text, the measurement in use comes from the stored descriptor. A file is checked against the newest file of the other kind that the collector may sign.

**Cost.** None.

**Tests.** `TestCommandsUseTheMeasurementOfTheLatestDescriptor`.
