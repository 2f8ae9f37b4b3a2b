package plan

import (
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/measurement"
)

func TestPlanGivesTheAuditsLossAndItsOmissions(t *testing.T) {
	m := measurement.NewDefault().EnableAudit()
	_, table := computePlan(t, m, 6500)
	assert.ExpectText(t, table, "audit all 11 statistics that allow it, the counters have epsilon 0.300", "An audit of guard_clients raises its epsilon to 2.60", "plus 0.64 for each relay")
	_, table = computePlan(t, m, 200)
	assert.ExpectText(t, table, "Not audited: guard_clients fewer than 512 relays")
	_, table = computePlan(t, m, 100)
	assert.ExpectText(t, table, "No statistic can be audited with this roster", "Not audited: exit_bytes fewer than 128 relays")
	m.Privacy.MaxColludingFraction = "0.55"
	_, table = computePlan(t, m, 200)
	assert.ExpectText(t, table, "Not audited: exit_bytes too many of its relays may collude")
	m.Audit = nil
	_, table = computePlan(t, m, 200)
	assert.ExpectText(t, table, "Without [audit] enabled = true")
}
