package reference

import (
	"bytes"
	"math/big"
	"slices"
)

// findResultFailure returns the name of the first check that a result fails, or "".
func findResultFailure(generations []Generation, data []byte) string {
	result := decodeObject(data)
	r := parseRound(generations, getField[[]byte](result, "descriptor", "body"))
	proposal := getField[object](result, "proposal")
	if getField[int64](result, "version") != r.version || r.version > 4 {
		return "version"
	}
	for index := range r.listCollectors() {
		if !r.isSignedBy(index, "descriptor", r.digest, getField[[]byte](result, "descriptor", "signatures", index)) {
			return "descriptor"
		}
	}
	if !bytes.Equal(hashBytes(encodeValue(result["roster"])), getField[[]byte](r.descriptor, "roster")) {
		return "roster"
	}
	inclusions := getField[[]byte](proposal, "inclusions")
	previousIndex := int64(-1)
	for position := range getField[[]any](proposal, "disputed") {
		index := getField[int64](proposal, "disputed", position)
		if r.version < 3 || index <= previousIndex || index >= int64(len(inclusions)) || inclusions[index] != includedState {
			return "disputed"
		}
		previousIndex = index
	}
	digest := computeProposalDigest(proposal)
	if !bytes.Equal(getField[[]byte](proposal, "descriptor"), r.digest) || !r.isSignedBy(0, "proposal", digest, getField[[]byte](proposal, "signature")) {
		return "proposal"
	}
	total := r.parseVector(getField[[]byte](proposal, "masked_sum"), r.listSegmentRoles())
	for index := range r.listCollectors()[1:] {
		maskSum := getField[[]byte](result, "releases", index, "mask_sum")
		if !r.isSignedBy(index+1, "vote", digest, getField[[]byte](result, "votes", index)) {
			return "vote"
		}
		if !r.isSignedBy(index+1, "release", hashArray(digest, hashBytes(maskSum)), getField[[]byte](result, "releases", index, "signature")) {
			return "release"
		}
		total.subtractVector(maskSum)
	}
	withheldRoles, hasResult := r.listWithheldRoles(result)
	if !hasResult {
		return "threshold"
	}
	if total.computeResidue() != [3]uint64{} {
		return "checksum"
	}
	result["totals"] = decodeObject(encodeValue(r.computeTotals(result, total, withheldRoles)))
	if r.version == 1 && r.hasDeficit(result) {
		return "deficit"
	}
	if r.version >= 2 && !r.hasSegmentsOfRoster(result) {
		return "segments"
	}
	if !bytes.Equal(encodeValue(result), data) {
		return "totals"
	}
	return ""
}

// countLevelOnes returns the number of set bits in each level of groups, or in all words if there are no groups.
func countLevelOnes(words []uint64, groups []any) (oneCounts []int) {
	var ends []int
	end := 0
	for _, levels := range groups {
		for _, level := range levels.([]any) {
			end += int(getField[int64](level, 0))
			ends = append(ends, end)
		}
	}
	if groups == nil {
		ends = []int{64 * len(words)}
	}
	oneCounts = make([]int, len(ends))
	bitIndex := 0
	for levelIndex, end := range ends {
		for ; bitIndex < end; bitIndex++ {
			oneCounts[levelIndex] += int(words[bitIndex/64] >> (bitIndex % 64) & 1)
		}
	}
	return oneCounts
}

func (r *round) computeTotals(result object, total *vector, withheldRoles []string) object {
	for _, entry := range r.listEntries() {
		if slices.Contains(withheldRoles, r.getSegmentRole(entry)) {
			clear(total.byName[getField[string](entry, "name")])
			clear(total.overflowsByName[getField[string](entry, "name")])
		}
	}
	counters := []int64{}
	oneCounts := []int{}
	overflows := []int{}
	for index, statistic := range getField[[]any](r.descriptor, "measurement", "statistics") {
		if total.hasOverflow(getField[string](statistic, "name")) {
			overflows = append(overflows, index)
		}
		for _, word := range total.byName[getField[string](statistic, "name")] {
			counters = append(counters, int64(word))
		}
	}
	for index, distinct := range getField[[]any](r.descriptor, "measurement", "distincts") {
		oneCounts = append(oneCounts, countLevelOnes(total.byName[getField[string](distinct, "name")], getField[[]any](r.descriptor, "sketches", index, "groups"))...)
	}
	all := r.buildGroup(result, "")
	totals := object{"counters": counters, "sketch_one_counts": oneCounts, "relay_count": all.listedCount, "included_count": all.includedCount}
	if disputed := getField[[]any](result, "proposal", "disputed"); len(disputed) > 0 {
		totals["disputed_count"] = len(disputed)
	}
	if len(overflows) > 0 {
		totals["overflows"] = overflows
	}
	if getField[[]any](result, "roster", "unlisted") != nil {
		totals["network_known"] = true
	}
	if len(withheldRoles) > 0 {
		totals["withheld"] = encodeRoles(withheldRoles)
	}
	for name, role := range map[string]string{"all": "", "guard": "guard", "exit": "exit"} {
		totals[name] = r.computeCoverage(result, role)
	}
	others := object{}
	for _, role := range r.listSegmentRoles() {
		if !slices.Contains([]string{"", "guard", "exit"}, role) {
			others[role] = r.computeCoverage(result, role)
			totals["roles"] = others
		}
	}
	return totals
}

func (r *round) computeCoverage(result object, role string) object {
	// weights is indexed by the name of a sum of squares, and then by relay or operator.
	weights := map[string]map[string]int64{}
	sums := map[string]int64{}
	for relay, isIncluded := range listRelays(result, role) {
		weight := getRelayWeight(relay, role)
		state := "excluded"
		if isIncluded {
			state = "included"
			sums["included_weight"] += weight
			sums["included_count"]++
		}
		sums["listed_weight"] += weight
		sums["listed_count"]++
		for key, column := range map[string]int{state + "_relay_squares": 0, state + "_operator_squares": 2} {
			if weights[key] == nil {
				weights[key] = map[string]int64{}
			}
			weights[key][getField[string](relay, column)] += weight
		}
	}
	coverage := object{"included_weight": sums["included_weight"], "listed_weight": sums["listed_weight"]}
	if r.version == 1 {
		return coverage
	}
	if weight := findWeight(getField[[]any](result, "roster", "unlisted"), role, 0); weight > 0 {
		coverage["unlisted_weight"] = weight
	}
	for key, sum := range sums {
		coverage[key] = sum
	}
	for key, byName := range weights {
		sum := new(big.Int)
		for _, weight := range byName {
			sum.Add(sum, new(big.Int).Mul(big.NewInt(weight), big.NewInt(weight)))
		}
		if high, low := new(big.Int).DivMod(sum, new(big.Int).Lsh(big.NewInt(1), 64), new(big.Int)); sum.Sign() > 0 {
			coverage[key] = object{"high": high.Uint64(), "low": low.Uint64()}
		}
	}
	return coverage
}

// findSummaryFailure is findResultFailure for a summary.
func findSummaryFailure(generations []Generation, data []byte) string {
	summary := decodeObject(data)
	body := getField[[]byte](summary, "body")
	r := parseRound(generations, getField[[]byte](decodeObject(body), "descriptor"))
	receiptCount := 0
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

func findWeight(weights []any, role string, defaultWeight int64) int64 {
	for _, pair := range weights {
		if getField[string](pair, 0) == role {
			return getField[int64](pair, 1)
		}
	}
	return defaultWeight
}

func getRelayWeight(relay any, role string) int64 {
	var overrides []any
	if len(relay.([]any)) > 5 {
		overrides = getField[[]any](relay, 5)
	}
	return findWeight(overrides, role, getField[int64](relay, 4))
}
