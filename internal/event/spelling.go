package event

// maxMisspelledBytes is the longest difference between a misspelling and its name. It admits a transposition.
const maxMisspelledBytes = 2

// warnOfSimilarType warns if the unused event type in text looks like a misspelling of a used one.
func (c *Classifier) warnOfSimilarType(text []byte, warn func(string)) {
	for index, name := range c.types.names {
		if isMisspelling(text, name) {
			warn(c.plans[index].similarTypeWarning)
			return
		}
	}
}

// isMisspelling reports whether text and name differ, ignoring ASCII letter case, only in one range of at most
// maxMisspelledBytes that is shorter than the rest.
func isMisspelling(text []byte, name string) bool {
	const caseBit = 'a' - 'A'
	shorter, longer := min(len(text), len(name)), max(len(text), len(name))
	if longer-shorter > maxMisspelledBytes {
		return false
	}
	prefix, suffix := 0, 0
	for prefix < shorter && text[prefix]|caseBit == name[prefix]|caseBit {
		prefix++
	}
	for prefix+suffix < shorter && text[len(text)-1-suffix]|caseBit == name[len(name)-1-suffix]|caseBit {
		suffix++
	}
	differing := longer - prefix - suffix
	return differing <= maxMisspelledBytes && differing < prefix+suffix
}
