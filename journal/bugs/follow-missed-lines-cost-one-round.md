# Lines that a stopped follower missed across a round's end cost only the later round

Found by an independent model, testing the clients.

**How it showed.** A daemon started before its follower, and wrote across a round's end. The relay was included in the earlier round with 419 of 564 events.

**Cause.** For a required log, the next start declared only the tick of the last write lost.

**Fix.** It declares every tick from the read mark to that write, as it did for a pause mark.

**Cost.** The earlier round is lost too if all unread lines follow the boundary, because they have no times. After a follower's crash the mark is no later than its start, so each round that is not yet reported is lost.

**Test.** `TestUnreadLinesCostEveryTickSinceTheReadMark`.
