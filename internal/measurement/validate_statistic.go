package measurement

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
)

func (s *Statistic) validate() *keyError {
	if len(s.Sum) > maxSumFieldCount {
		return failKey("sum", "has %d fields, more than the limit of %d", len(s.Sum), maxSumFieldCount)
	}
	if s.ExpectedTotal != "" {
		if err := s.ExpectedTotal.checkRange("expected_total", minParameter, maxParameter); err != nil {
			return err
		}
	}
	return cmp.Or(
		checkName("event", s.Event), checkRole(s.Role), checkKey("sum", validateSortedNames(s.Sum)),
		checkUserBound(float64(s.UserBound)),
		s.BudgetWeight.checkRange("budget_weight", minParameter, maxParameter),
		s.validateBins(),
	)
}

func checkUserBound(bound float64) *keyError {
	if isValid := bound >= 1 && bound <= MaxUserBound && bound == float64(uint64(bound)); !isValid {
		return failKey("user_bound", "must be a positive integer of at most 2^48, not %v", bound)
	}
	return nil
}

func (s *Statistic) validateRejectedEvents() *keyError {
	if !reflect.DeepEqual(*s, NewRejectedEventsStatistic(s.UserBound)) {
		return failKey("name", "the last statistic must be %s with no parameter changed but user_bound", RejectedEventsName)
	}
	return checkUserBound(float64(s.UserBound))
}

func (s *Statistic) validateBins() *keyError {
	hasClasses, hasValues, hasEdges := len(s.Classes) > 0, !s.Values.isEmpty(), len(s.Edges) > 0
	switch {
	case s.GroupBy == "" && !hasClasses && !hasValues && !hasEdges:
		return nil
	case hasClasses && !hasValues && !hasEdges:
		return cmp.Or(checkName("group_by", s.GroupBy), checkKey("classes", validateClasses(s.Classes)))
	case !hasClasses && hasValues && !hasEdges:
		return cmp.Or(checkName("group_by", s.GroupBy), checkKey("values", validateValues(&s.Values)))
	case !hasClasses && !hasValues && hasEdges:
		return cmp.Or(checkName("group_by", s.GroupBy), checkKey("edges", validateEdges(s.Edges)))
	}
	return failKey("group_by", "needs exactly one of classes, values and edges")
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

func validateClasses(classes []Class) error {
	var names, texts []string
	var ranges []Range
	for index := range classes {
		class := &classes[index]
		if err := class.validate(); err != nil {
			return fmt.Errorf("class %.128q: %w", class.Name, err)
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

func (c *Class) validate() error {
	if c.Name == OtherBinName {
		return errOtherBin
	}
	return c.Members.validate()
}
