# The limit on new operators did not apply to each role

**Found by** an independent model, testing the operator's tools.

**Symptom.** A signed roster gave the exits 40% more operators, and was followed with `max_new_operator_fraction = 0.2`. A review also found that limits could exceed `max_colluding_fraction`.

**Cause.** New operators were counted once, outside the loop over roles. Nothing related the limits to the measurement.

**Fix.** Each role's operators that the baseline lacks count against that role's operators. Whatever the limits, a roster waits for a person if its added relays exceed `max_colluding_fraction` of all relays or of a role.

**Failed attempts and rejected options.** Refusing such limits in `config.toml` would stop a node at its upgrade, and would miss a later measurement with a lower fraction.

**Cost.** More rosters wait for a person.

**Tests.** `TestChangeLimitsBoundEachKindOfChangeInEachRole`, `TestFollowedRelaysStayWithinTheColludingFraction`.
