package node

import "github.com/kalvane/kalcount/internal/identity"

// Problem is a condition that puts a round at risk, or a result in doubt. It depends on events only through published totals.
type Problem struct {
	// Kind is a stable name for alert rules.
	Kind ProblemKind `json:"kind"`
	// Description says what is wrong, and Action what the operator does about it.
	Description string `json:"description"`
	Action      string `json:"action"`
}

// ProblemKind classifies problems.
type ProblemKind string

// The values of ProblemKind.
const (
	CollectorUnreachable ProblemKind = "collector_unreachable"
	RedundancyLost       ProblemKind = "redundancy_lost"
	CatchingUp           ProblemKind = "catching_up"
	ClockSkew            ProblemKind = "clock_skew"
	NoDescriptor         ProblemKind = "no_descriptor"
	RoundKeyLost         ProblemKind = "round_key_lost"
	TooFewRelays         ProblemKind = "too_few_relays"
	RoundOverdue         ProblemKind = "round_overdue"
	NoSource             ProblemKind = "no_source"
	RoundIncomplete      ProblemKind = "round_incomplete"
	StorageFailing       ProblemKind = "storage_failing"
	SettingsInvalid      ProblemKind = "settings_invalid"
	ApprovalMissing      ProblemKind = "approval_missing"
	NodesDiffer          ProblemKind = "nodes_differ"
	RosterSourceFailing  ProblemKind = "roster_source_failing"
	ResultImplausible    ProblemKind = "result_implausible"
	ResultAnomalous      ProblemKind = "result_anomalous"
)

// ProblemKinds lists every kind, so that metrics can report zero for those that are absent.
var ProblemKinds = []ProblemKind{
	CollectorUnreachable, RedundancyLost, CatchingUp, ClockSkew, NoDescriptor, RoundKeyLost,
	TooFewRelays, RoundOverdue, NoSource, RoundIncomplete, StorageFailing, SettingsInvalid, ApprovalMissing, NodesDiffer,
	RosterSourceFailing, ResultImplausible, ResultAnomalous,
}

// Health is the state that a node reports to its operator.
type Health struct {
	// Network is the name that a collector's network was created with.
	Network string `json:"network,omitempty"`
	// Headline is one sentence on what the node is doing. On a relay it says whether this round will count.
	Headline string          `json:"headline"`
	Problems []Problem       `json:"problems"`
	Rounds   []RoundProgress `json:"rounds"`
	// Nodes has one element per collector, as this collector's node sees it. A relay has none.
	Nodes []CollectorNodes `json:"collectors,omitempty"`
}

// CollectorNodes says how many of a collector's nodes answer.
type CollectorNodes struct {
	Name      string             `json:"name"`
	PublicKey identity.PublicKey `json:"public_key"`
	IsOwn     bool               `json:"own"`
	// Addresses is by slot, and Unreachable is the part of it that does not answer.
	Addresses   []string `json:"addresses"`
	Unreachable []string `json:"unreachable"`
	// IsDown is set if the collector cannot work without those nodes.
	IsDown bool `json:"down"`
	// IsIncoming is set while no round needs the collector yet.
	IsIncoming bool `json:"incoming,omitempty"`
}

// RoundProgress describes a round that has no outcome yet.
type RoundProgress struct {
	ID string `json:"id"`
	// State is scheduled, counting, closing or unconfirmed.
	State string `json:"state"`
	// Detail says in a few words what the node has done or is waiting for.
	Detail string `json:"detail"`
	// The counts are numbers of relays. A keeper does not know ReportedCount, and a relay knows none.
	// Nor does a collector that does not run the round. ListedCount is 0 if none is known.
	ListedCount   int `json:"listed_count"`
	RequiredCount int `json:"required_count"`
	EnrolledCount int `json:"enrolled_count"`
	ReportedCount int `json:"reported_count"`
	// Roles has the counts of each role with a threshold of its own. Only the tally knows them.
	Roles []RoleProgress `json:"roles,omitempty"`
	// Shortfall is set if the tally finds that too few relays, in all or of a role, can carry the round.
	Shortfall string `json:"shortfall,omitempty"`
}

// RoleProgress holds the counts of RoundProgress for the relays of one role.
type RoleProgress struct {
	Role          string `json:"role"`
	ListedCount   int    `json:"listed_count"`
	RequiredCount int    `json:"required_count"`
	EnrolledCount int    `json:"enrolled_count"`
	ReportedCount int    `json:"reported_count"`
}

// Absence lists the relays that the tally is missing in one open round.
type Absence struct {
	Round string `json:"round"`
	// Message is what they have not sent: "enrollment", or after the report deadline "report".
	Message string               `json:"message"`
	Relays  []identity.PublicKey `json:"relays"`
}
