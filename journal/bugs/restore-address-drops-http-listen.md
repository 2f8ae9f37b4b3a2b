# `restore --address` silently replaced a custom `http_listen`

**Found by** an independent model, testing the operator's tools.

**Cause.** Only `metrics_listen` was carried over, although the help gave its default as "none".

**Fix.** One rule for both: a custom listener is kept, or named if it has the former host's address. The help says so.

The same held for `listen`. That follows the new address, since a custom port belongs to the former host's forwarding, and the command now names the change.

**Tests.** `TestMoveKeepsOrNamesACustomHTTPListener` and `TestMoveNamesTheListenerThatItReplaces`.
