# One node's refusal discarded another's slow answer

**Found by** an independent model, testing slow links.

**Symptom.** A keeper grew during a round. Its release took 1.9 s, its new nodes refused at once, and every attempt was given up after 1.4 s.

**Cause.** `hedgeCalls` ended a call with a refusal after a constant delay, and every retry did the same.

**Fix.** A call gives up on a silent node early only once. Later calls wait for it until its poll fails or would have timed out, and meanwhile ask the refusing nodes again.

**Not chosen, or failed.** Letting a retry adopt the running request discards nothing, but would deliver an answer that is older than its question.

**Cost.** One discarded copy per slow exchange. A second refusal beside a node that has just died silently is reported up to a poll's timeout later.

**Test.** `TestRefusalsDoNotDiscardEveryAnswerOfASlowNode`.
