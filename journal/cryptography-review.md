# Review of the cryptography and the noise

This is a review by a model that wrote none of the code. It is a reading with derivations, and no substitute for a human audit.
It covers `internal/{mask,vector,protocol,network,noise,privacy,sketch,confine,worker}` and their use by the roles, with Go 1.26.8.

## Noise

| Claim | Derivation |
|---|---|
| The Gaussian sampler is exact | With B = ceil(sigma), a magnitude x in block k = floor(x / B) is proposed with probability proportional to exp(-k), and accepted with exp(k - 1/2 - x^2 / (2 sigma^2)). The product is the Gaussian weight. The exponent is at most -(k - 1)^2 / 2, so it is a probability. Rejecting negative zero gives 0 the weight of any other value. The cut at 127 B removes less than 2^-11000. No intermediate exceeds 2^127. |
| Bernoulli(1/e) from one draw | Of 12! outcomes, those that fail at an odd step number 12! * sum((-1)^j / j!) over j < 12, which is the derangement number of 12 minus 1: 176,214,840. |
| Dense flips | They compare a uniform integer with the threshold bit by bit. Equality does not flip, so the probability is threshold / 2^64. |
| Sparse flips | The first k steps succeed with probability C(n, k) p^k, so failure at an odd step has probability (1 - p)^n. The offset is accepted with (1 - p)^offset, which makes it a truncated geometric variable. |
| Accountant | Substituting the optimal order into the conversion of Canonne, Kamath and Steinke gives ln(delta) = -(a - 1)^2 rho - ln(a), which the code bisects. |
| Sum of Gaussians | The Renyi divergence is at most (a / 2) * Delta^2 / (h sigma^2) + tau * d, and tau * d <= a * tau * d. The code charges tau * min(user_bound, bins), with an upper bound of tau. Further honest slices are post-processing. |
| Sketch | An untouched bit is 1 with probability exp(-epsilon) / 2, and a touched one with 1/2. The ratios are exp(epsilon) and 2 - exp(-epsilon), of which the first is larger. This holds for every salt, so the tally may choose it. |
| Thresholds | Every accepted set has at least h relays outside any coalition of c. The fractions are rounded up in rational arithmetic. |

Exactness assumes that ChaCha8Rand is indistinguishable from uniform bits.

## Masks

| Question | Answer |
|---|---|
| RFC 9180 | The use of base mode, one seal and one export is within it. The KEM is not in that RFC but in a draft. `tests/vectors/reference` rebuilds the key schedule from HKDF, ML-KEM and X25519, and gets the same seeds. Base mode does not authenticate the sender; the enrollment's signature and the relay key in `info` do. |
| Tags and residues | A tag is a mask's checksum word minus a function of its other words, so it is independent of those words. Given the tags, a report's checksum words are a function of its other words. |
| Repeated enrollments | Tags of prefixes of one layer list reveal each layer's residue, and each layer has its own checksum words. A keeper still releases one sum. |
| A seized identity key | It can sign a prefix of the layers, but cannot omit or repeat one, because `info` holds the hash of those before it. |
| Revisions with one round key | `info` holds the descriptor digest, so their seeds are independent. A ballot is per round, not per revision. |
| Refusals | They reveal whether key confirmation failed, which a KEM that is secure against chosen ciphertexts permits. |
| Checkpoints | Each has a layer of its own, and each resumed run another. Two runs share noise, but only one can be unmasked. |

## Findings

1. **A stack could be copied while it held events. Fixed.** The padding of `confine.Run` is more than a quarter of a 32 KiB stack
   only. On a stack that had grown further, a collection during the call shrank it and left the old copy unerased, and `Run` does not
   report that. `TestCollectionDoesNotMoveAGrownStack` failed before the relay also set `gcshrinkstackoff=1`.
2. **Two images of a running relay's memory reveal the counts between them,** and so does one image with the later report. The live
   vector keeps its masks, so this needs no key. Snapshots of a virtual machine, hibernation and swap all make such images.
3. **`RunWithHeap` erases 80 KiB but notices only a stack that moves,** at about 93 KiB. `TestLayerStaysFarInsideTheErasedFrame`
   now fails if a Go release makes a layer need more than 46 KiB.
4. **In-process erasure is not certain in the way that a child's exit is.** The collector scans the innermost frame of a preempted
   goroutine conservatively, so a stale word can keep a secret object until a later collection. This follows from the runtime's
   source, and was not observed. `runtime.GC` does finish a whole cycle and its sweep, and `clobberfree` reads the current mark bits.

## Assumptions about the platform

| Component | Checked | Result |
|---|---|---|
| `crypto/tls` | Source | A server calls `VerifyConnection` before the client has proven its key. The callback only looks the key up. The hybrid key exchange is the library's default, and is not required. |
| `net/http` | Reading | Read, write and idle timeouts and a header limit are set. The limit of 512 connections is shared by all clients. |
| Files | Reading | Write, fsync, rename, and fsync of the directory; a failed log sync truncates; start-up syncs what a crashed run left. |
| systemd 252 | `systemd-analyze security --offline` | The drop-in applies to instances. By reading, `@system-service` allows the re-execution, workers, pipes, `prctl`, `flock` and `chown`. No unit was run. |
