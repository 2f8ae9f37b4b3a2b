# `restore --address` silently dropped `metrics_listen`

**Found by** an independent model, reading the operator's tools.

**Symptom.** A collector that was restored at a new address served no metrics, so its alerts saw it as down.

**Cause.** The command set the listeners as for a new node, whose default is none.

**Fix.** It keeps a listener on a loopback address or on every interface, and names any other as dropped.

**Cost.** None.

**Test.** `TestMoveKeepsOrNamesTheMetricsListener`.
