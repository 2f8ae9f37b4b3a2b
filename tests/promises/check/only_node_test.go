package check

import (
	"testing"

	"github.com/kalvane/kalcount/tests/promises/record"
)

func TestAlarmForTheOnlyNodeOfARoundIsExcusedNoFurther(t *testing.T) {
	for name, test := range map[string]struct {
		// The tally reports alarmCount problems at 55 s, while node 0 of the grown keeper is paused. Round 1 has its result at 41 s.
		growthTime, alarmCount int
		isFalseAlarm           bool
	}{
		"round 2 was described before the growth": {15, 1, false},
		"round 2 was described after the growth":  {5, 1, true},
		"another collector is reported too":       {15, 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			input := newValidRecord()
			editReplicated(addHealth(record.HealthPath, 0, []string{"collector_unreachable", "collector_unreachable"}[:test.alarmCount]...),
				newFault("keeper-1-node-2", record.Unlisted, -99, test.growthTime), newFault("keeper-1", record.Pause, 54, 56))(input)
			input.Healths[0].Time = getTime(55)
			report := VerifyRecord(input)
			if isFalseAlarm := len(report.Violations) == 1 && report.Violations[0].Promise == "false-alarm"; isFalseAlarm != test.isFalseAlarm || len(report.Violations) > 1 {
				t.Errorf("a false alarm is %t, expected %t:\n%s", isFalseAlarm, test.isFalseAlarm, report)
			}
		})
	}
}
