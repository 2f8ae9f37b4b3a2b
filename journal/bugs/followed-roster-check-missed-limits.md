# The promise check no longer noticed ignored limits of a followed roster

**Found by** a model that planted faults in the adapted scenario `change_followed_rosters`.

**Cause.** The scenario's last roster added four bridges. `max_colluding_fraction` has since come to stop that roster too, whatever the configured limits say.

**Fix.** That roster now removes a second bridge, and `max_removed_fraction` allows one.

| Planted in `follow` | Adapted scenario | Present one |
|---|---|---|
| Nothing | Not run | Passes |
| The configured limits are ignored | **Passes** | Fails |
| They count from the last followed roster | **Passes** | Fails |
| Both they and `max_colluding_fraction` are ignored | Fails | Not run |
| No roster is followed | Fails | Fails |

The same model wrote the fix and planted these faults. Another made `ListExcesses` return nothing, and the present scenario failed. Unit tests cover each single limit.
