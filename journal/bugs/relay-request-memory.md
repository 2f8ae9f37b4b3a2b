# Relays' requests took 2 GB at the tally

**Found by** an independent model, reading the security rules.

**Symptom.** 32 relays sent requests of a permitted size whose empty elements decoded to 88 times their bytes.

**Cause.** Every kind of message was decoded for every peer, with arrays of up to 2^20 elements.

**Fix.** `protocol.CheckRelayRequest` checks the kind and limits arrays to 1,024 elements before anything is decoded. The same run now grows by 8 MB.

**Cost.** One more pass over a request's CBOR heads.

**Test.** `TestRelayRequestThatDecodesToMuchMoreIsRefusedUndecoded`. The server's tests echo a `ConflictNotice` instead of a `Confirmation`, which no relay may send.
