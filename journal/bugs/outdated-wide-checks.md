# Two tests of the wide promise check were wrong about today's product

**Found by** the wide promise check, which CI does not run.

**How it showed.** `runbook_add_nodes_while_the_first_restarts` reported `collector_unreachable` as a false alarm. `TestInputsThatAreMisspelledShowOrCountOnce` found too large a sigma for `rejected_events`.

**Cause.** Both checks were wrong. A round that was described before a collector had three nodes runs on node 0 alone, so [the alarm](status-ignores-round-nodes.md) is true while that node is down.
The second test relied on the former default bound, which [leaked a count](rejected-events-reveals-count.md).

**Fix.** The checker accepts one such alarm per collector, and only while its node 0 is down and a round that was due before the growth has no result. The second test's measurement states the former bound. No limit, timing or fault has changed.

**Cost.** None.

**Test.** Three edited records in `tests/promises/check`: the alarm is accepted for node 0, and rejected for another node or after those rounds. `TestAlarmForTheOnlyNodeOfARoundIsExcusedNoFurther` rejects it one round later, and for a second collector.

**A gap of the same kind in the simulation.** In seed 10,005,885 an incoming keeper withdrew the measurement that the others had put in use, and the check expected rounds all the same. None may be described without its approval. The simulated operator now approves that one file again once a `status` names the collector and the file, and rounds must then resume. No such `status` is a violation, which [found a bug](incoming-collector-lacks-approval.md).

**A gap that remains.** In seed 13,004,127 a relay rebooted across a boundary while a degraded network hid the tally, and was [charged that downtime](clock-error-hidden-by-reboot.md) as the manual says. The simulation's check does not know this rule, and reports a violation.

**The systemd check** had not run since v0.1.0, and failed twice. Its reboot stopped the tally first, which now [counts against `max_source_gap`](clock-error-hidden-by-reboot.md), and the emulator's reboot takes far longer than the default of 2 s.
The check now always stops the tally first, with a `max_source_gap` of one round. A restored relay also got no source until the other nodes were restored, and the round without it stayed overdue until its expiry. It now gets one at once.
The stand-in for the daemon ends its pipe before it stops, since a batch that a signal interrupts costs the round. The check then passed on Debian 12.
