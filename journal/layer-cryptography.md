# Which library encapsulates a layer

**Problem.** ML-KEM and X25519 were two thirds of a keeper's time, and a relay runs six encapsulations per round. The bytes and the erasure had to stay as they were.

## Options

All three were built. Times are microseconds on one core of a shared virtual machine (Zen 3), three runs.

| Option | Decapsulation with key schedule | Keeper CPU per relay at full size, ms |
|---|---|---|
| `crypto/hpke` (v0.1.0) | 134 to 201 | 0.39 to 0.48 |
| CIRCL 1.6.5's `hpke` | 158 to 164 | 0.40 to 0.47 |
| CIRCL's X-Wing, `VZEROUPPER`, and the key schedule on `crypto/hkdf` (chosen) | 73 (one run) | 0.27 to 0.30 |

CIRCL's ML-KEM takes 23 us against 77 to 113, and its X25519 39 against 52 to 74.

**CIRCL's `hpke` gained nothing on Zen 3.** On a newer processor it took 63 us, so I adopted it, and the full-size run did not move. I first blamed small batches of parts
([keeper-cpu.md](keeper-cpu.md)), wrongly. Timing the two primitives on the slower machine gave 61 us for the parts and 160 for the whole. CIRCL's assembly never executes `VZEROUPPER`, and the
SHA-256 that follows mixes SSE and AVX instructions. Clearing the registers removed the difference. Neither library's HPKE has a hook at that point on the sender's side, so the key schedule of
RFC 9180 is written out, since [with its own HMAC](keeper-cpu.md#allocations-and-ranges). `TestLayersMatchTheStandardLibrary` compares keys, confirmations and seeds with `crypto/hpke` in both directions.

## Costs

- Round keys and seeds now pass through about 3,400 lines of assembly outside the standard library. Key shares and TLS still use the standard library.
- The same omission left secrets in the upper halves of the Y registers, so `confine` clears them too. No test reads registers.
- `tests/erasure` searches for the secret polynomial in CIRCL's layout. The key does not retain the seed d, so that seed has no positive control any more; it must still be absent everywhere else.
- X-Wing does not reject an X25519 point of low order, which `crypto/hpke` does. Only the relay or keeper that chose the point loses its classical half, and it could disclose its seed anyway.

Creating the layer before the enroll window opens was not built. It would shorten a round of thousands of relays on one machine by about half a second, and a real network's by about a millisecond.
