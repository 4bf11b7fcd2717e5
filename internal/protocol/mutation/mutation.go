// Package mutation breaks one safety mechanism at a time in a test build, to show that the checks detect it.
// Without the build tag "mutation", Enabled is constant false and the compiler removes the broken paths.
package mutation

// Name identifies a mechanism. A test build breaks the one named by TABLESPLIT_MUTATION.
type Name string

// The mechanisms that can be broken.
const (
	Guard            Name = "guard"
	Tombstones       Name = "tombstones"
	Floor            Name = "floor"
	Fence            Name = "fence"
	Fsync            Name = "fsync"
	ReadConfirmation Name = "read-confirmation"
	Jump             Name = "jump"
	Confirmation     Name = "confirmation"
	Generation       Name = "generation"
)
