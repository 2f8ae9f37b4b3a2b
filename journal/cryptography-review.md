# Review of the cryptography and the noise

> This review covers protocol 1. [Top-up noise](top-up-noise.md#second-reading) has the reading of protocol 2's noise. Key shares have had no such review.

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

## Second review: the changes since 17c7b31

A model that wrote none of these changes read them. Findings and verdicts are model-labelled.

| Question | Answer |
|---|---|
| Can a forecast yield a second sum? | No. `PrepareSum` returns nothing, and the only sum that leaves the worker is the ballot's, as before. A forecast that races with a revision resets the accumulator, which costs a reload or a refusal, not a wrong sum. `TestSumCoversItsSetUnderConcurrentCalls` mixes all calls and two scopes. |
| Does a prepared sum outlive the vote or an abort? | No. It exists only in the worker, which erasure kills and reaps. A later forecast finds no key file, so it starts no worker. |
| Can a release precede the durable certificate? | No. Only a record with a result is written outside the ledger's mutex. The round's mutex is held meanwhile, and the entry is installed afterwards. |
| Can releases give a keeper a wrong result? | No. It verifies each against its own certified proposal, repeats the threshold, checksum and deficit checks, and requires the tally's summary. |
| Can two verifiers disagree? | Only about a signature that the key's owner crafted. The tally has the stricter rule, so an honest one forwards nothing that a keeper refuses. No result holds an enrollment's signature. The batch has random 128-bit coefficients and requires a canonical scalar. |
| Masks and noise | `AddKeyStream` consumes the same key stream in the same order. The checksum's coefficients and the samplers are unchanged. |
| The shared erasing collection | A caller skips its own only if another began after its task had ended, and waits for that one's end. The reused stack is erased after each task, and dropped once it has moved. |
| Encoders without reflection | Their tests compare them with the CBOR library. The roster's decoder is stricter than the library: it accepts only the canonical form. |
| What does a token allow? | It is in clear text only in its one use. Whoever uses it first gets ciphertext and can end that connection, as by a reset. A used or guessed token only closes its own socket. |

### Findings

5. **Resumptions ignored the limit on relays' sockets. Fixed.** They could take the descriptors that are reserved for storage, whose failure
   ends the tally. `TestResumptionsStayWithinTheSocketLimits` saw 12 sockets where the limits allow 6. A resumption beyond the limit now keeps
   its handshake slot until there is room. Refusing it instead would add a handshake to an overload.
6. **An offer's timeout cut off a response that was still being written. Fixed.** A relay had about 6 s for whatever exceeded the socket
   buffers, instead of the write timeout. The test is `TestOfferDoesNotCutOffAResponseThatIsBeingWritten`.
7. **A resumed connection that failed in its frame header kept its upload slot for 3 s. Fixed.** A seed of `FuzzResumedSocket` showed it.
8. **The threshold cache kept the roster of each aborted round. Fixed** with a weak pointer: `TestGetThresholdsDoesNotRetainTheRoster`.
9. **The tally can make every source keep raw events. Documented, not fixed.** By withholding confirmations it fills each source's buffer up to its retention. It reads nothing
   by that, but a seizure of the source then finds more. Acknowledging earlier would reopen the loss that [fencing](fencing.md) closes.
10. **The bound of 2 s on TCP's retransmission timeout is not tested here.** A path with a longer round trip would retransmit needlessly. It also
    shortens the kernel's own time to give up, which `TCP_USER_TIMEOUT` overrides on every socket that stays attached. This is from memory of the kernel's source.

`TestCallsEndAndResourcesAreReleasedUnderRandomFaults` resets, delays and splits at random, and closes the server at a random moment. In 200 runs
on 1, 2 and 4 threads, 100 of them with the race detector, it found no race, hanging call or leak.

The review also compared every changed test with its predecessor. One workload had become looser in its timing, and the others were as strict or stricter.
