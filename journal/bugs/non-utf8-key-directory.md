# A keeper below a directory whose name is not UTF-8 created no key

Found by an independent model, testing the environment.

**How it showed.** Every worker ended with `cbor: invalid UTF-8 string`.

**Cause.** The path, and error texts that contain it, crossed the pipe as CBOR text.

**Fix.** Both are byte strings.

**Cost.** None.

**Test.** `TestDirectoryNameNeedNotBeUTF8`.
