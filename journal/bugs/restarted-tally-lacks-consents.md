# Open: a tally that restarts after a round's end loses it without a quorum of consents

Found by an independent model, testing [the relays' consent](second-proposal-after-tally-amnesia.md), whose cost this is.

**How it shows.** Of 20 relays, 13 have confirmed reports and 12 are needed. One of the 13 dies or its disk stalls, and the tally restarts cleanly before the deadline. The round expires, and its reason does not mention consent. `status` does.

**Two executions.** In the other, the tally has returned with an old disk. Its predecessor had also had the report of a fourteenth relay, and had proposed with the consent of colluding relays and of some that are now silent. The restarted tally holds and hears the same in both.
Proposing would show that relay's count in the second. The model finds it with the defect "any run needs only the threshold".

**Scope.** It takes a restart of most of the tally's nodes between the round's end and the consent, with fewer relays left than the quorum: 65% of the roster as shipped.

**Test.** `TestRestartedTallyPublishesWhileTheSurvivingRelaysMeetTheThresholds`, expected to fail.
