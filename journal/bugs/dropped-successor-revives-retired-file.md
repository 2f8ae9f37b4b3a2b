# Undoing a successor brought back retired files

**Found by** an independent model, testing the operator's tools.

**Symptom.** Every collector approved a lower epsilon while a successor had only descriptors. After its withdrawal or replacement, rounds were published with three earlier measurements, in 13 of 14 runs, and a removed relay was included again.

**Cause.** The witness of the file in use belonged to the dropped generation, and no longer verified. The version fell, even to 0. Only its base retires an approval, so every old one was pending again.

**Fix.** A node whose witness does not verify takes the version from its latest result. When the version falls, the file that was in use is pending again, and the other retired approvals are marked as withdrawn. Bases from before the fall can exceed later versions, so each new version also marks the approvals that precede its file.

**Not chosen.** Keeping the dropped version. A collector that the successor had removed could never verify it, or may not have approved its file, and no round would run.

**Cost.** The predecessor's last file is in use until all of the remaining collectors offer the later one. They do from the instant of the drop, unless one of them was not in the successor.

**Tests.** `TestDroppedSuccessorRevivesNoRetiredFile` and `TestVersionThatFallsRevivesNoRetiredFile`.
