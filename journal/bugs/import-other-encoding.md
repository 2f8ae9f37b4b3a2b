# `roster import` deleted the letters of a CP1251 listing

**Found by** an independent model, following up leads.

**Symptom.** Eight Cyrillic operators became two, and the command exited 0.

**Cause.** The repair of unprintable characters also dropped invalid UTF-8.

**Fix.** A cell that is read must be valid UTF-8, in every kind of file.

**Cost.** One invalid byte in a contact now refuses the listing, with its line.

**Test.** `TestImportRefusesOtherEncodings`. `TestImportRenamesRelayThatTakesAnotherRelaysNewName` relied on the bug, and now uses an unprintable character.
