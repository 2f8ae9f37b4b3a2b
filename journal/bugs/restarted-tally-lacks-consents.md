# Open: a tally that restarts after a round's end loses it without a quorum of consents

Found by an independent model, testing [the relays' consent](second-proposal-after-tally-amnesia.md), whose cost this is.

**How it shows.** Of 20 relays, 13 have confirmed reports and 12 are needed. One of the 13 dies or its disk stalls, and the tally restarts cleanly before the deadline. The round expires with the reason `consents: 1 missing`.
The same happens if the tally loses its disks while the relays consent, and one of them cannot repeat its report, as in the promise check's seed 1008.

**Two executions.** In the other, the tally has returned with an old disk. Its predecessor had also had the report of a fourteenth relay, and had proposed with the consent of colluding relays and of some that are now silent. The restarted tally holds and hears the same in both.
Proposing would show that relay's count in the second. The model finds it with the defect "any run needs only the threshold".

**Scope.** It takes a restart of most of the tally's nodes between the round's end and the consent, with fewer relays left than the quorum: 65% of the roster as shipped. Or it takes the loss of the tally's disks in the seconds of the consent, and of one report.

**Test.** `TestRestartedTallyPublishesWhileTheSurvivingRelaysMeetTheThresholds`, expected to fail.
