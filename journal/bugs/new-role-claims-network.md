# A new role's total is published as the whole network's

**Found by** an independent model, testing the published figures.

**Symptom.** After `roster add` of half of the directory relays, their total had the scope `network` and a coverage of 100%.

**Cause.** `roster weights` reads a listing only for the roles that exist. The record then has no entry for a later role, which reads as 0.

**Fix.** A new role voids the record, and the remembered relays outside the roster, whose roles are as incomplete. A joining relay keeps its recorded weight in the new role.

**Not chosen.** A scope per role would change the roster's encoding, the signed totals and the API, to save one run of `roster weights`.

**Cost.** Until that run, the other roles have the scope `roster` too. A roster to which an earlier release added a role keeps its false record until then.

**Test.** `TestNewRoleMakesTheWeightOutsideTheRosterUnknown`.
