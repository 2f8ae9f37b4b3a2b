# Two tests of the wide promise check were wrong about today's product

**Found by** the wide promise check, which CI does not run.

**How it showed.** `runbook_add_nodes_while_the_first_restarts` reported `collector_unreachable` as a false alarm. `TestInputsThatAreMisspelledShowOrCountOnce` found too large a sigma for `rejected_events`.

**Cause.** Both checks were wrong. A round that was described before a collector had three nodes runs on node 0 alone, so [the alarm](status-ignores-round-nodes.md) is true while that node is down.
The second test relied on the former default bound, which [leaked a count](rejected-events-reveals-count.md).

**Fix.** The checker accepts that one alarm, and only while node 0 fails and such a round can be open. The second test's measurement states the former bound. No limit, timing or fault has changed.

**Cost.** None.

**Test.** Three edited records in `tests/promises/check`: the alarm is accepted for node 0, and rejected for another node or after those rounds.

**A gap of the same kind in the simulation.** In seed 10,005,885 an incoming keeper withdrew the measurement that the others had put in use, and the check expected rounds all the same. None may be described without its approval. The simulated operator now approves the file again, as `status` advises, and rounds must then resume.

**A gap that remains.** In seed 13,004,127 a relay rebooted across a boundary while a degraded network hid the tally, and was [charged that downtime](clock-error-hidden-by-reboot.md) as the manual says. The simulation's check does not know this rule, and reports a violation.

**The systemd check** had not run since v0.1.0, and failed twice. Its relays share the tally's machine, so a reboot stopped the tally first, which now costs the running round: the relays are now ordered after the tally, and the former order is untested.
A restored relay cost a round that stayed overdue for longer than the check waits, so its `publish_timeout` is now 3 minutes. The check then passed on Debian 12.
