# A relay could not drop a successor that the collectors had withdrawn

Found by an independent model, following the runbooks.

**How it showed.** A relay had installed a successor without all endorsements. After its start, `status` advised installing the current file, `network install` refused that, and the relay was excluded for good.

**Cause.** [The fix for collectors](abandoned-successor-cannot-be-withdrawn.md) omitted relays.

**Fix.** A relay drops such a generation too, unless its process has a round of it.

**Cost.** A stopped relay cannot tell, and follows its operator.

**Test.** `TestRelayDropsAStartedSuccessorWithoutAResult`.
