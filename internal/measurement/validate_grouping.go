package measurement

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
)

// suffixPattern matches the canonical form of a DNS suffix.
var suffixPattern = regexp.MustCompile(`^[a-z0-9_-]+(\.[a-z0-9_-]+)*$`)

func (g *Grouping) isZero() bool {
	hasNoBins := g.Table == nil && len(g.Classes)+len(g.Edges) == 0 && g.Values.isEmpty()
	return g.GroupBy == "" && g.Match == MatchExact && hasNoBins
}

// validate checks a grouping whose field has the key fieldKey in the file.
func (g *Grouping) validate(fieldKey string) (err *keyError) {
	hasClasses := len(g.Classes) > 0
	hasValues := !g.Values.isEmpty()
	hasEdges := len(g.Edges) > 0
	switch {
	case g.isZero():
		return nil
	case hasClasses && !hasValues && !hasEdges:
		err = checkKey("classes", validateClasses(g.Classes, g.Match))
	case !hasClasses && hasValues && !hasEdges:
		err = checkKey("values", validateValues(&g.Values))
	case !hasClasses && !hasValues && hasEdges:
		err = checkKey("edges", validateEdges(g.Edges))
	default:
		return failKey(fieldKey, "needs exactly one of classes, values and edges")
	}
	if err := cmp.Or(checkName(fieldKey, g.GroupBy), checkMatch(g.Match), err); err != nil {
		return err
	}
	return checkKey("match", cmp.Or(g.validateMatchedItems(), g.validateTable()))
}

func checkMatch(match Match) *keyError {
	if match != MatchExact && match != MatchSuffix && match != MatchCIDR {
		return failKey("match", `must be "exact", "suffix" or "cidr", not %.40q`, match)
	}
	return nil
}

func (g *Grouping) validateMatchedItems() error {
	hasIntegers := func(class Class) bool { return len(class.Members.Ranges) > 0 }
	if g.Match != MatchExact && (len(g.Edges)+len(g.Values.Ranges) > 0 || slices.ContainsFunc(g.Classes, hasIntegers)) {
		return fmt.Errorf("%q does not apply to integers or edges", g.Match)
	}
	for _, text := range g.ListStrings {
		if g.Match == MatchSuffix && !suffixPattern.MatchString(text) {
			return fmt.Errorf(`%q is not a DNS suffix such as "example.org", which also matches its subdomains; write an international name with "xn--"`, text)
		}
	}
	return nil
}

func validateFilters(filters []Grouping) *keyError {
	if len(filters) > maxFilterCount {
		return failKey("where", "has %d fields, more than the limit of %d", len(filters), maxFilterCount)
	}
	for _, filter := range filters {
		if len(filter.Classes) != 1 || filter.Classes[0].Name != filterClassName {
			return failKey("where", "a filter must be encoded as the one class %q", filterClassName)
		}
		if err := cmp.Or(checkName("where", filter.GroupBy), filter.validate("where").moveToFilter(filter.GroupBy)); err != nil {
			return err
		}
	}
	return checkKey("where", validateSortedNames(appendFields(nil, filters)))
}

var errOtherBin = fmt.Errorf("%q is reserved for the bin of the remaining events", OtherBinName)

func validateValues(values *ValueSet) error {
	if err := values.validate(); err != nil {
		return err
	}
	if slices.Contains(values.Strings, OtherBinName) {
		return errOtherBin
	}
	var integerCount int64
	for _, integers := range values.Ranges {
		integerCount += integers.High - integers.Low + 1
	}
	if integerCount > MaxCounterCount {
		return fmt.Errorf("%d values are more than the limit of %d counters", integerCount, MaxCounterCount)
	}
	return nil
}

func validateEdges(edges []int64) error {
	for index, edge := range edges {
		if edge < -MaxInteger || edge > MaxInteger {
			return fmt.Errorf("%d has more than 18 digits", edge)
		}
		if index > 0 && edge <= edges[index-1] {
			return fmt.Errorf("must be ascending, but %d follows %d", edge, edges[index-1])
		}
	}
	return nil
}

func validateClasses(classes []Class, match Match) error {
	var names, texts []string
	var ranges []Range
	for index := range classes {
		class := &classes[index]
		if err := class.validate(match); err != nil {
			return &classError{class.Name, err}
		}
		names = append(names, class.Name)
		ranges = append(ranges, class.Members.Ranges...)
		texts = append(texts, class.Members.Strings...)
	}
	slices.SortFunc(ranges, compareRanges)
	for index := 1; index < len(ranges); index++ {
		if ranges[index].Low <= ranges[index-1].High {
			return fmt.Errorf("%s overlaps %s of another class", ranges[index], ranges[index-1])
		}
	}
	slices.Sort(texts)
	return cmp.Or(validateSortedNames(names), validateSortedNames(texts))
}

func (c *Class) validate(match Match) error {
	switch {
	case c.Name == OtherBinName:
		return errOtherBin
	case match != MatchCIDR:
		return c.Members.validate()
	case !c.Members.isEmpty():
		return errors.New("its members must be encoded in the address table")
	}
	return nil
}
