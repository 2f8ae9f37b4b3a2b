# A field `Type` made an event pass for a heartbeat

**Found by** an independent model, testing the clients and `kalcount send`.

**How it showed.** A followed event had the unused field `"Type":"heartbeat"`, and the relay was excluded.

**Cause.** `parseEventType` used `encoding/json`, which ignores the case of keys. The relay does not.

**Fix.** Only the exact key `type` is read.

**Cost.** None.

**Test.** `TestKeysAreCaseSensitive` in `internal/logfile`.
