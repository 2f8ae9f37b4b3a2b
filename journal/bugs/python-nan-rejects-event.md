# A NaN in an unused field made the relay reject the event

**Found by** an independent model, testing the clients and `kalcount send`.

**How it showed.** An event with `float("nan")` was rejected, from `Source` and from `EventLog`.

**Cause.** `json.dumps` writes `NaN` and `Infinity`, which are not JSON.

**Fix.** Both encode a non-finite float as `null`.

**Cost.** In a measured field, such a float counts as no value, and is no longer rejected.

**Test.** `TestSourceEncodesNonFiniteFloatsAsNull` in `examples/python-source`, and `TestLogEncodesNonFiniteFloatsAsNull` in `examples/python-log`.
