package config

import "fmt"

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

// checkAudit is the part of resolve for the keys with which operators find and block a lying relay.
func (c *Config) checkAudit() (key string, err error) {
	switch count := c.GetAuditRetainedRounds(); {
	case c.Role != Tally && len(c.BlockedRelays) > 0:
		return "blocked_relays", fmt.Errorf("does not apply to a %s", c.Role)
	case c.Role == Relay && c.AuditRetainedRounds != nil:
		return "audit_retained_rounds", fmt.Errorf("does not apply to a %s", c.Role)
	case count < 0 || count > maxAuditRetainedRounds:
		return "audit_retained_rounds", fmt.Errorf("is %d, expected 0 to %d", count, maxAuditRetainedRounds)
	}
	return "", nil
}
