package config

const (
	defaultAuditRetainedRounds = 7
	maxAuditRetainedRounds     = 1000
)

// GetAuditRetainedRounds returns the number of rounds for which a collector keeps a round's audit record.
func (c *Config) GetAuditRetainedRounds() int {
	if c.AuditRetainedRounds == nil {
		return defaultAuditRetainedRounds
	}
	return *c.AuditRetainedRounds
}
