package reference

import (
	"bytes"
	"math"
	"math/big"
	"math/bits"
	"slices"
)

const includedState = 3

// findResultFailure returns the name of the first check that a result fails, or "".
func findResultFailure(generations []Generation, data []byte) string {
	result := decodeObject(data)
	if getField[int64](result, "version") != 1 {
		return "version"
	}
	r, proposal := parseRound(generations, getField[[]byte](result, "descriptor", "body")), getField[object](result, "proposal")
	for index := range r.listCollectors() {
		if !r.isSignedBy(index, "descriptor", r.digest, getField[[]byte](result, "descriptor", "signatures", index)) {
			return "descriptor"
		}
	}
	if !bytes.Equal(hashBytes(encodeValue(result["roster"])), getField[[]byte](r.descriptor, "roster")) {
		return "roster"
	}
	digest := computeProposalDigest(proposal)
	if !bytes.Equal(getField[[]byte](proposal, "descriptor"), r.digest) || !r.isSignedBy(0, "proposal", digest, getField[[]byte](proposal, "signature")) {
		return "proposal"
	}
	total := readWords(getField[[]byte](proposal, "masked_sum"))
	for index := range r.listCollectors()[1:] {
		maskSum := getField[[]byte](result, "releases", index, "mask_sum")
		if !r.isSignedBy(index+1, "vote", digest, getField[[]byte](result, "votes", index)) {
			return "vote"
		}
		if !r.isSignedBy(index+1, "release", hashArray(digest, hashBytes(maskSum)), getField[[]byte](result, "releases", index, "signature")) {
			return "release"
		}
		r.subtractVector(total, maskSum)
	}
	relays, inclusions := getField[[]any](result, "roster", "relays"), getField[[]byte](proposal, "inclusions")
	if !r.meetsThresholds(relays, inclusions) {
		return "threshold"
	}
	if r.computeResidue(total) != [2]uint64{} {
		return "checksum"
	}
	if r.hasDeficit(total, bytes.Count(inclusions, []byte{includedState})) {
		return "deficit"
	}
	result["totals"] = r.computeTotals(total, relays, inclusions)
	if !bytes.Equal(encodeValue(result), data) {
		return "totals"
	}
	return ""
}

// meetsThresholds follows docs/privacy.md. The role 0 stands for all relays.
func (r *round) meetsThresholds(relays []any, inclusions []byte) bool {
	m := getField[object](r.descriptor, "measurement")
	roles := []int64{0}
	for _, entry := range slices.Concat(getField[[]any](m, "statistics"), getField[[]any](m, "distincts")) {
		roles = append(roles, getField[int64](entry, "role"))
	}
	for _, role := range roles {
		var listedCount, includedCount, largestOperatorCount int64
		countByOperator := map[string]int64{}
		for index, relay := range relays {
			if operator := getField[string](relay, 2); getField[int64](relay, 3)&role == role {
				listedCount++
				countByOperator[operator]++
				largestOperatorCount = max(largestOperatorCount, countByOperator[operator])
				if inclusions[index] == includedState {
					includedCount++
				}
			}
		}
		computeShare := func(key string) int64 {
			fraction, _ := new(big.Rat).SetString(getField[string](m, "privacy", key))
			return (fraction.Num().Int64()*listedCount + fraction.Denom().Int64() - 1) / fraction.Denom().Int64()
		}
		minimum := computeShare("min_included_fraction")
		if role != 0 {
			minimum = max(computeShare("min_role_fraction"), max(computeShare("max_colluding_fraction"), largestOperatorCount)+3)
		}
		if includedCount < minimum {
			return false
		}
	}
	return true
}

func (r *round) hasDeficit(total []uint64, includedCount int) bool {
	for index, statistic := range getField[[]any](r.descriptor, "measurement", "statistics") {
		variance := getField[object](r.descriptor, "noise", "slice_variances", index)
		sigma := math.Sqrt((float64(getField[int64](variance, "high"))*0x1p64 + float64(getField[int64](variance, "low"))) * float64(includedCount))
		if slices.ContainsFunc(total[:countBins(statistic)], func(word uint64) bool { return float64(int64(word)) < -12*sigma }) {
			return true
		}
		total = total[countBins(statistic):]
	}
	return false
}

func (r *round) computeTotals(total []uint64, relays []any, inclusions []byte) object {
	counters, oneCounts := []int64{}, []int{}
	for _, word := range total[:r.counterCount] {
		counters = append(counters, int64(word))
	}
	words := total[r.counterCount+1:]
	for _, distinct := range getField[[]any](r.descriptor, "measurement", "distincts") {
		wordCount, oneCount := getField[int64](distinct, "bits")/64, 0
		for _, word := range words[:wordCount] {
			oneCount += bits.OnesCount64(word)
		}
		words, oneCounts = words[wordCount:], append(oneCounts, oneCount)
	}
	totals := object{"counters": counters, "sketch_one_counts": oneCounts, "relay_count": len(relays), "included_count": bytes.Count(inclusions, []byte{includedState})}
	for role, name := range []string{"all", "guard", "exit"} {
		var listedWeight, includedWeight int64
		for index, relay := range relays {
			if weight := getField[int64](relay, 4); int(getField[int64](relay, 3))&role == role {
				listedWeight += weight
				if inclusions[index] == includedState {
					includedWeight += weight
				}
			}
		}
		totals[name] = object{"included_weight": includedWeight, "listed_weight": listedWeight}
	}
	return totals
}

// findSummaryFailure is findResultFailure for a summary.
func findSummaryFailure(generations []Generation, data []byte) string {
	summary := decodeObject(data)
	body := getField[[]byte](summary, "body")
	r, receiptCount := parseRound(generations, getField[[]byte](decodeObject(body), "descriptor")), 0
	for index, receipt := range getField[[]any](summary, "receipts") {
		if signature := receipt.([]byte); len(signature) > 0 {
			receiptCount++
			if !r.isSignedBy(index+1, "receipt", hashBytes(body), signature) {
				return "receipt"
			}
		}
	}
	if 2*receiptCount <= len(r.listCollectors())-1 {
		return "majority"
	}
	return ""
}
