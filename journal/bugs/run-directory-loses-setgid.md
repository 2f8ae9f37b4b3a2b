# A socket in a set-group-ID directory excludes the relay

**Found by** an independent model, testing the assumptions about the platform.

**Symptom.** Under the package's unit, the run directory kept the mode 2700, so no daemon of the group could write its run file. For a relay outside that group, the run files got the wrong group.

**Cause.** The relay repaired its umask with a chmod that included the inherited bit. `RestrictSUIDSGID` refuses that, and the kernel clears the bit for a user outside the group.

**Fix.** The directory is created with its final mode, while the umask lacks the group's bits. A repair of an existing directory omits the bit.

**Cost.** The umask belongs to the process, and is changed for one `mkdir`. Each of the relay's private files is created with the mode 0600, so none depends on it.

**Test.** `TestDirectoryKeepsAnInheritedSetGroupID`.
