# `--output` replaced a device or a FIFO with a regular file

**Found by** an independent model, testing the operator's tools.

**How it showed.** `roster sign --output` on a FIFO, a device or a link to the standard output exited 0, and left a regular file in its place.

**Cause.** A size of 0 was taken for an empty file, and the rename replaces any type.

**Fix.** The one function that replaces public files refuses a path that exists and is not a regular file.

**Cost.** None.

**Test.** `TestOutputReplacesNoSpecialFile`.
