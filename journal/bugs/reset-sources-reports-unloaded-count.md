# `reset-sources` printed a number that the running relay did not use

Found by an independent model, following the runbooks.

**How it showed.** A daemon was retired and `source_count` lowered to 1. The command printed that rounds need one source. The relay still needed two, lost every round, and advised what the operator had just done.

**Cause.** The command read the configuration, and the relay had read it only at its start.

**Fix.** A relay that notices a reset reloads `source_count` and `source_mode`, and then writes `state/source-count` again. The command waits for that file while a relay runs, and fails without it. That also covers a relay that is paused, or whose full disk has kept it from having the file.

**Not chosen.** Reloading at every change of the file would apply a half-written one, whose default is one source.

**Cost.** One write at a relay's first start. The command takes up to a second.

**Test.** `TestResetSourcesReturnsOnceTheRunningRelayUsesTheConfiguration`, `TestResetSourcesFailsIfTheRunningRelayDoesNotConfirm`, `TestResetAppliesTheConfiguredSources`.
