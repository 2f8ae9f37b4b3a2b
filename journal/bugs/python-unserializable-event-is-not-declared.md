# The Python source declared no loss for an event that it could not encode

**Found by** an independent model, testing the fixes of the clients.

**How it showed.** A thread passed events with a `Decimal` through `call_soon_threadsafe`. asyncio only logged the `TypeError`. The relay was included with 5 of 10 events, and `close` returned True.

**Cause.** `send_event` raised before it had recorded anything.

**Fix.** Such an event is a loss, like one from another thread. The exception is still raised.

**Cost.** The round is lost also if the caller corrects and repeats the event.

**Test.** `TestEventThatCannotBeEncodedIsALoss`.
