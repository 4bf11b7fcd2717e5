// Package simulation runs the real stream, backfill, verify and handoff code on in-memory stores, in virtual time,
// under seeded faults, and checks the four promises. It has only tests.
//
//	go test ./internal/harness/simulation                                  # the default seeds
//	go test ./internal/harness/simulation -first-seed 5000 -seed-count 100000 -timeout 0
//	go test ./internal/harness/simulation -run TestSchedules -seed 17 -v   # replays one seed and prints its trace
//	go test ./internal/harness/simulation -tags mutation -run Mutation     # each broken mechanism must be detected
package simulation
