package measurement

import "cmp"

// AuditSegmentSuffix follows a role in the name of the segment that carries the noise of its audit.
const AuditSegmentSuffix = "/audit"

const defaultAuditNoiseFactor, maxAuditNoiseFactor = "2", 1000

// Audit holds the settings of a measurement whose audit is enabled.
type Audit struct {
	NoiseFactor Decimal `cbor:"noise_factor"`
}

// auditTable mirrors the table [audit].
type auditTable struct {
	// Enabled lets the collectors' operators name a relay that spoils a total. It is off by default, because collectors then
	// store sums of small groups for several rounds. Set it once a total is suspect. See journal/group-audit.md.
	Enabled     bool     `toml:"enabled"`
	NoiseFactor *float64 `toml:"noise_factor"`
}

func (t *auditTable) buildAudit() (*Audit, error) {
	if t == nil {
		return nil, nil
	}
	audit := &Audit{NoiseFactor: cmp.Or(toDecimal(t.NoiseFactor), defaultAuditNoiseFactor)}
	if !t.Enabled {
		return nil, audit.validate()
	}
	return audit, nil
}

func (a *Audit) buildTable() *auditTable {
	if a == nil {
		return nil
	}
	return &auditTable{Enabled: true, NoiseFactor: new(a.NoiseFactor.ToFloat())}
}

func (a *Audit) validate() error {
	if a == nil {
		return nil
	}
	factor := a.NoiseFactor.ToFloat()
	if isInRange := factor >= 1 && factor <= maxAuditNoiseFactor; !isInRange || NewDecimal(factor) != a.NoiseFactor {
		return failKey("noise_factor", "is %.40q, expected 1 to %d", a.NoiseFactor, maxAuditNoiseFactor).setTable("audit", 0, "")
	}
	return nil
}

// EnableAudit makes m the measurement of a file with `enabled = true` and the default noise_factor.
func (m *Measurement) EnableAudit() *Measurement {
	m.Audit = &Audit{NoiseFactor: defaultAuditNoiseFactor}
	return m
}
