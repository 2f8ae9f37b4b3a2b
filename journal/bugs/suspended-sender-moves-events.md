# A suspension of `send` that stopped its monotonic clock moved events

Found by an independent model, testing the fix of [a step that was charged twice](clock-step-charged-twice.md).

**How it showed.** `send` was suspended for 15 s across a round's end, as by a container's checkpoint and restore, while its daemon and relay ran. The relay was included with 259 events for 160.

**Cause.** A forwarder measured a stall by the monotonic clock alone. It saw a forward step, filed its backlog on one side, and stated the step only in its goodbye. A running relay takes such a step for one that it has measured itself.

**Fix.** A forwarder declares a forward step of over 0.5 s as an [undated stall](forwarder-stall-moves-events.md). The hello for that also reports the step, which the relay charges unless it has measured it.

**Cost.** A real forward step across a round's boundary costs both rounds of a relay with a forwarder, as a pause of its machine does. The forwarder cannot tell the two apart.

**Test.** `TestForwardStepOfAForwarderIsAnUndatedStall`.
