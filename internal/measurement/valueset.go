package measurement

// ValueSet is a set of values of an event field.
type ValueSet struct {
	// Ranges holds the integers, in ascending order. Two ranges neither overlap nor adjoin.
	Ranges []Range `cbor:"ranges,omitempty"`
	// Strings holds the other values, in ascending order.
	Strings []string `cbor:"strings,omitempty"`
}

// Range is the integers from Low to High, both included.
type Range struct {
	_         struct{} `cbor:",toarray"`
	Low, High int64
}
