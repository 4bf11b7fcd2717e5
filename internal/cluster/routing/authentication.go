package routing

import (
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// AuthenticationFailures collects the Unauthenticated errors of one call. One node can have an expired certificate or
// an outdated token file, so such an error is final only once most nodes have returned it.
type AuthenticationFailures struct {
	addresses []string
	// LastErr is nil if there has been no such error.
	LastErr error
}

// IsRetryable records the error of an attempt on address, and reports whether to try another of nodeCount nodes.
func (f *AuthenticationFailures) IsRetryable(err error, address string, nodeCount int) bool {
	if !failure.Is(err, failure.Unauthenticated) {
		return failure.IsTransient(err)
	}
	f.LastErr = err
	if !slices.Contains(f.addresses, address) {
		f.addresses = append(f.addresses, address)
	}
	return 2*len(f.addresses) <= nodeCount
}
