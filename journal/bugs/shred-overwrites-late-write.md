# The manual called `shred` safe without `delaycompress`

**Found by** an independent model, testing the fixes of `send`.

**Symptom.** With `compress` and `shred`, about 2% of the rotations excluded the relay. No total was wrong.

**Cause**, by reading. The daemon writes to the rotated file after gzip has read it, and `shred` destroys those bytes before the follower reads them.

**No fix exists** for the loss: the bytes are then in no file and no process, and an inclusion would be a wrong total. A follower can be paused, so reading sooner would only make it rarer. The manual now requires `delaycompress`.

**Cost.** None. There is no test, since only the manual has changed.
