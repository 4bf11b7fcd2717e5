// Package admin is the operator's API: its messages and its client. Splitter nodes serve it.
package admin

import (
	"fmt"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
)

// The RPC methods, which all take and return JSON.
const (
	MethodStatus   = "admin.status"
	MethodAudit    = "admin.audit"
	MethodCheck    = "admin.check"
	MethodStart    = "admin.start"
	MethodWait     = "admin.wait"
	MethodPause    = "admin.pause"
	MethodThrottle = "admin.throttle"
	MethodVerify   = "admin.verify"
	MethodHandoff  = "admin.handoff"
	MethodRebuild  = "admin.rebuild"
	MethodAbort    = "admin.abort"
	MethodDrain    = "admin.drain"
)

// Empty is a request or result without content.
type Empty struct{}

// Condition is what Wait waits for.
type Condition string

const (
	// UntilCopied holds when every sink is complete.
	UntilCopied Condition = "copied"
	// UntilCaughtUp holds when every sink is complete and has all that was acknowledged before the call.
	UntilCaughtUp Condition = "caught-up"
	// UntilReady is UntilCaughtUp after a passed verify. The wait fails if the verify finds differences.
	UntilReady Condition = "ready"
)

// ConditionNames lists the conditions, for messages.
const ConditionNames = "ready, copied or caught-up"

// IsValid reports whether c is one of the conditions.
func (c Condition) IsValid() bool { return c == UntilCopied || c == UntilCaughtUp || c == UntilReady }

// PauseRequest pauses or resumes Target: "copy", "search", "total", "shard/N" or "copy/NAME".
type PauseRequest struct {
	Target   string `json:"target"`
	IsPaused bool   `json:"paused"`
}

// DrainRequest moves a node's replicas and leases elsewhere, or ends that.
type DrainRequest struct {
	Node       string `json:"node"`
	IsDraining bool   `json:"draining"`
	// Remove forgets a node that has no replicas left.
	Remove bool `json:"remove"`
}

// VerifyRequest compares all copies.
type VerifyRequest struct {
	Repair bool `json:"repair"`
}

// VerifyProgress is sent while a verify runs.
type VerifyProgress struct {
	Fraction float64 `json:"fraction"`
	RowCount int64   `json:"row_count"`
}

// VerifyResult is the outcome of a verify that could read every replica.
type VerifyResult struct {
	VerifySummary
	// Differences lists the first ones found.
	Differences []Difference `json:"differences"`
	// SavedRowCount is the rows that the write side lacked, which the repair saved at SavedWrites.
	SavedRowCount int64    `json:"saved_row_count,omitempty"`
	SavedWrites   []string `json:"saved_writes,omitempty"`
}

// Difference is a row on which a replica disagrees with the write side.
type Difference struct {
	Key     string `json:"key"`
	Target  string `json:"target"`
	Replica string `json:"replica"`
	Kind    string `json:"kind"`
}

func (d Difference) String() string {
	return fmt.Sprintf("%-12s key %q in %s on %s", d.Kind, d.Key, d.Target, d.Replica)
}

// HandoffRequest is a cutover or a rollback.
type HandoffRequest struct {
	// Shards is empty for all.
	Shards []int `json:"shards"`
	DryRun bool  `json:"dry_run"`
	// ToShards is set by Client.Cutover.
	ToShards bool `json:"to_shards"`
	// RelaxConstraints lets a cutover give up the constraints that cannot hold across shards.
	RelaxConstraints bool `json:"relax_constraints,omitempty"`
	// AcceptUnsupportedQueries allows a cutover although the QueryReport has a refusal.
	AcceptUnsupportedQueries bool `json:"accept_unsupported_queries,omitempty"`
}

// HandoffResult is the outcome of a cutover or rollback in which every requested shard reached the requested side.
type HandoffResult struct {
	DryRun bool `json:"dry_run"`
	// Moved lists the shards that changed side, or would. The others were there already.
	Moved []int `json:"moved"`
	// MaxStallSeconds is the longest time from a fence to the opening of a write side.
	MaxStallSeconds float64 `json:"max_stall_seconds"`
}

// Severity grades a Finding.
type Severity string

// The severities. Only SeverityFailure fails the check.
const (
	SeverityOK      Severity = "ok"
	SeverityWarning Severity = "warning"
	SeverityFailure Severity = "failure"
)

// Finding is the result of one preflight check.
type Finding struct {
	Name     string   `json:"name"`
	Severity Severity `json:"severity"`
	Message  string   `json:"message"`
	Fix      string   `json:"fix,omitempty"`
}

// CheckResult is the outcome of the preflight checks.
type CheckResult struct {
	HasPassed bool      `json:"passed"`
	Findings  []Finding `json:"findings"`
}

// MethodDescribeNode returns a NodeDescription. Every node serves it.
const MethodDescribeNode = "node.describe"

// NodeDescription is a node's resources and configuration.
type NodeDescription struct {
	CoreCount     int    `json:"core_count"`
	FreeDiskBytes int64  `json:"free_disk_bytes"`
	LayoutHash    string `json:"layout_hash"`
	// SupportedVersion is the highest cluster version of the node's release.
	SupportedVersion clusterversion.Version `json:"supported_version"`
	// MaxClientCount is the client connections that DescriptorLimit admits.
	DescriptorLimit int `json:"descriptor_limit"`
	MaxClientCount  int `json:"max_client_count"`
	// RefusedClientCount is the connections above MaxClientCount since the node started.
	RefusedClientCount int64 `json:"refused_client_count"`
	// Epochs is controller.State.Epochs as the node last saw it.
	Epochs map[int]uint32 `json:"epochs,omitempty"`
	// TotalChanges has, by shard, the last change that the node knows the total table to have received.
	TotalChanges map[int]change.Version `json:"total_changes,omitempty"`
}

// MethodAcceptLoss takes an AcceptLossRequest, and returns the shards to which it applies. The table's nodes serve it.
const MethodAcceptLoss = "admin.accept_loss"

// AcceptLossRequest lets the pending comparison of a restarted table discard writes.
type AcceptLossRequest struct {
	Group    uint32 `json:"group"`
	IsDryRun bool   `json:"dry_run,omitempty"`
}
