package measurement

import (
	"cmp"
	"reflect"
	"slices"
	"strings"
	"time"
)

func (s *Statistic) validate(roundDuration time.Duration) *keyError {
	if len(s.Sum) > maxSumFieldCount {
		return failKey("sum", "has %d fields, more than the limit of %d", len(s.Sum), maxSumFieldCount)
	}
	return cmp.Or(
		checkName("event", s.Event), checkRole(s.Role), checkKey("sum", validateSortedNames(s.Sum)),
		checkUserBound(float64(s.UserBound)),
		s.BudgetWeight.checkRange("budget_weight", minParameter, maxParameter),
		s.ExpectedTotal.checkOptional("expected_total"), s.SmallestBin.checkOptional("smallest_bin"),
		validateFilters(s.Where), s.validateDimensions(roundDuration), s.validateQuantiles(), s.Presentation.validate(),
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

func (s *Statistic) validateDimensions(roundDuration time.Duration) *keyError {
	if len(s.Subgroupings) >= maxGroupingCount {
		return failKey("group", "%d are more than the limit of %d", len(s.Subgroupings)+1, maxGroupingCount)
	}
	err := s.Grouping.validate("group_by")
	if len(s.Subgroupings) > 0 {
		err = nil
		for index, grouping := range slices.Concat([]Grouping{s.Grouping}, s.Subgroupings) {
			err = cmp.Or(err, cmp.Or(checkName("by", grouping.GroupBy), grouping.validate("by")).moveToGroup(index))
		}
	}
	if err := cmp.Or(err, s.validateInterval(roundDuration)); err != nil || len(s.Subgroupings) == 0 && s.Interval == 0 {
		return err
	}
	if binCount := s.multiplyBinCounts(); binCount > MaxCounterCount {
		return failKey("group", "the dimensions multiply to %.0f bins, more than the limit of %d counters", binCount, MaxCounterCount)
	}
	for _, label := range slices.Concat(s.ListDimensions()...) {
		if strings.Contains(label, BinSeparator) {
			return failKey("group", "%q contains %q, which separates the labels of several dimensions: put it in a class", label, BinSeparator)
		}
	}
	return nil
}

func (s *Statistic) validateInterval(roundDuration time.Duration) *keyError {
	switch {
	case s.Interval == 0 && s.IntervalCount == 0:
		return nil
	case s.Interval <= 0 || s.Interval%time.Second != 0 || roundDuration%s.Interval != 0:
		return failKey("interval", "must be a whole number of seconds that divides round_duration, %v, not %v", roundDuration, s.Interval.Truncate(time.Microsecond))
	case int64(s.IntervalCount) != int64(roundDuration/s.Interval):
		return failKey("interval", "a round of %v does not have %d intervals of %v", roundDuration, s.IntervalCount, s.Interval)
	}
	return nil
}

func (s *Statistic) validateQuantiles() *keyError {
	switch hasOnlyEdges := len(s.Edges) > 0 && len(s.Subgroupings) == 0 && s.Interval == 0; {
	case len(s.Quantiles) > 0 && !hasOnlyEdges:
		return failKey("quantiles", "need edges as the statistic's only dimension")
	case len(s.Quantiles) > maxQuantileCount:
		return failKey("quantiles", "%d are more than the limit of %d", len(s.Quantiles), maxQuantileCount)
	}
	for index, quantile := range s.Quantiles {
		if err := quantile.checkRange("quantiles", minParameter, 1-minParameter); err != nil {
			return err
		}
		if index > 0 && quantile.ToFloat() <= s.Quantiles[index-1].ToFloat() {
			return failKey("quantiles", "%s is listed twice or out of order", quantile)
		}
	}
	return nil
}
