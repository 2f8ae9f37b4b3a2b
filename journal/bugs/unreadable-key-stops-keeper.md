# An unreadable key file kept a keeper from starting

Found by an independent model, testing the fix for unreadable state files.

**How it showed.** With one key file that read with EIO, the keeper exited at every start, also after that round's expiry.

**Cause.** The key directory passed on read errors, and treated only a wrong checksum as a lost key.

**Fix.** An open or read that reports a bad sector or inode four times within 0.75 s counts as a corrupt key, which is erased.

**Cost.** A disk that fails reads for longer and then recovers loses those keys.

**Test.** `TestKeyIsLostOnlyIfItStaysUnreadable`.
