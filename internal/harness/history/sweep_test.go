package history

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
)

// execution describes a generated history of one row. Its operations take effect 10 time units apart.
type execution struct {
	count int
	// maxSpread bounds the time from an operation's call to its effect, and from there to its return.
	maxSpread int64
	// unknownShare of the writes get the outcome Unknown, and droppedShare of those never take effect.
	unknownShare, droppedShare float64
}

// recordExecution appends a linearizable history.
func recordExecution(r *recorder, source *rand.Rand, e execution) {
	exists, value, position := true, Value{}, uint64(preloadedPosition)
	var revealed Version
	for step := range e.count {
		instant := time.Duration(e.maxSpread) + time.Duration(1000+10*step)
		called, returned := instant-time.Duration(source.Int64N(e.maxSpread)), instant+time.Duration(source.Int64N(e.maxSpread))
		var condition Version
		kind := Insert + Kind(source.IntN(6))
		if kind > Insert && kind <= Delete && revealed != 0 && source.IntN(3) == 0 {
			condition = revealed
		}
		isUnknown := kind <= Delete && source.Float64() < e.unknownShare
		switch {
		case isUnknown && source.Float64() < e.droppedShare:
			r.addWrite(kind, called, returned, Unknown, 0)
		case kind > Delete && exists:
			r.addRead(Owner, called, returned, value, position)
		case kind > Delete:
			r.addNotFound(Owner, called, returned)
		case kind == Insert && exists, condition != 0 && exists && condition != NewVersion(1, position):
			r.addWrite(kind, called, returned, PreconditionFailed, 0)
		case (kind >= Patch || condition != 0) && !exists:
			r.addWrite(kind, called, returned, NotFound, 0)
		default:
			position++
			value.Last, exists = r.addWrite(kind, called, returned, OK, position).Value.Last, kind != Delete
			if kind != Patch {
				value.Base = value.Last
			}
		}
		last := r.log.Get(uint32(r.log.Len()))
		if last.Condition = condition; isUnknown {
			last.Outcome, last.Version = Unknown, 0
		}
		if last.Version != 0 && last.Kind != Delete {
			revealed = last.Version
		}
	}
	if end := time.Duration(2000+10*e.count) + 2*time.Duration(e.maxSpread); exists {
		r.addRead(Owner, end, end, value, position)
	} else {
		r.addNotFound(Owner, end, end)
	}
}

// hotRowExecutions range from no write of Unknown outcome to an overload in which most time out.
var hotRowExecutions = []execution{
	{100_000, 1000, 0, 0}, {2000, 100, 0.03, 0}, {300, 200, 0.2, 0},
	{5000, 1, 0.3, 0}, {5000, 30, 0.1, 0}, {5000, 30, 0.5, 0.5}, {3000, 1000, 0.3, 0}, {3000, 1000, 0.8, 0.5}, {3000, 5000, 0.5, 0.5},
}

func TestCheckAcceptsAHotRow(t *testing.T) {
	for _, e := range hotRowExecutions {
		t.Run(fmt.Sprint(e), func(t *testing.T) {
			for seed := range uint64(3) {
				var r recorder
				var anomalies Anomalies
				recordExecution(&r, rand.New(rand.NewPCG(seed, 1)), e)
				Check(&r.log, testTable, nil, &anomalies)
				requireKinds(t, &anomalies, "")
			}
		})
	}
}

func TestCheckFindsAStaleReadOfAHotRow(t *testing.T) {
	for _, e := range hotRowExecutions {
		t.Run(fmt.Sprint(e), func(t *testing.T) {
			var r recorder
			var anomalies Anomalies
			recordExecution(&r, rand.New(rand.NewPCG(0, 1)), e)
			end := r.log.Get(uint32(r.log.Len())).Returned
			r.addRead(Owner, end, end, Value{}, preloadedPosition)
			Check(&r.log, testTable, nil, &anomalies)
			requireKinds(t, &anomalies, NotLinearizable)
		})
	}
}

// recordChoices appends choiceCount refusals that any unknown write can explain, and then insertCount
// gaps that only an unknown put or insert can. Each Kind in unknownCounts has that many unknown writes.
func recordChoices(r *recorder, unknownCounts writeCounts, choiceCount, insertCount int) {
	for kind, count := range unknownCounts {
		for range count {
			r.addWrite(Kind(kind), 1, 2, Unknown, 0)
		}
	}
	now := time.Duration(10)
	for range choiceCount {
		version := r.addWrite(Put, now, now+1, OK, uint64(now)).Version
		r.addWrite(Patch, now+2, now+3, PreconditionFailed, 0).Condition = version
		now += 10
	}
	for range insertCount + 1 {
		r.addWrite(Delete, now, now+1, OK, uint64(now))
		now += 10
	}
	r.addNotFound(Owner, now, now+1)
}

func TestCheckSearchesAmongUnknownWrites(t *testing.T) {
	for _, test := range []struct {
		name                     string
		expected                 AnomalyKind
		unknownCounts            writeCounts
		choiceCount, insertCount int
	}{
		{"the first sweep uses puts that the end needs", "", writeCounts{Put: 20, Patch: 10}, 10, 20},
		{"one write too few", NotLinearizable, writeCounts{Put: 20, Patch: 10}, 11, 20},
		{"too many choices, and no write of the needed kinds", NotLinearizable, writeCounts{Patch: 300, Delete: 300}, 300, 1},
		{"too many choices, and one write too few", Undecided, writeCounts{Put: 300, Patch: 300, Delete: 300}, 300, 301},
	} {
		t.Run(test.name, func(t *testing.T) {
			var r recorder
			var anomalies Anomalies
			recordChoices(&r, test.unknownCounts, test.choiceCount, test.insertCount)
			Check(&r.log, testTable, nil, &anomalies)
			requireKinds(t, &anomalies, test.expected)
		})
	}
}

// perturbOperation changes the time or the response of one operation, after which the history may or may not be linearizable.
func perturbOperation(r *recorder, source *rand.Rand) {
	operation := r.log.Get(uint32(1 + source.IntN(r.log.Len())))
	switch choice := source.IntN(4); {
	case choice == 0 && operation.Kind == Read && operation.Outcome == OK:
		operation.Value.Base = uint32(source.IntN(r.log.Len()))
	case choice == 1 && operation.Kind == Read:
		operation.Outcome, operation.Value, operation.Version = NotFound, Value{}, 0
	case choice == 1 && operation.Outcome == Unknown:
		operation.Kind, operation.Condition = Insert+Kind(source.IntN(4)), 0
	default:
		shift := time.Duration(source.IntN(120) - 60)
		operation.Called, operation.Returned = operation.Called+shift, operation.Returned+shift
	}
}

func TestSweepAgreesWithPorcupine(t *testing.T) {
	verdictCounts, r := map[bool]int{}, new(recorder)
	for seed := range uint64(12_000) {
		source := rand.New(rand.NewPCG(seed, 2))
		r.log.count.Store(0)
		recordExecution(r, source, execution{10 + source.IntN(4), 1 + source.Int64N(40), float64(seed%4) / 4, 0.2})
		perturbOperation(r, source)

		checker := keyChecker{table: testTable, anomalies: new(Anomalies), initial: register{present: true}}
		for _, operation := range r.log.All() {
			checker.operations = append(checker.operations, *operation)
		}
		if !checker.resolveWrites() {
			continue
		}
		checker.selectOwnerOperations()
		culprit, isDecided := checker.sweepVersionOrder()
		if expected := checker.runPorcupine() == porcupine.Ok; expected != (culprit == nil) || !isDecided {
			t.Fatalf("seed %d: Porcupine accepts the history: %t, and the sweep's culprit is %v, decided: %t", seed, expected, culprit, isDecided)
		}
		verdictCounts[culprit == nil]++
	}
	if verdictCounts[true] < 1000 || verdictCounts[false] < 1000 {
		t.Fatalf("the verdicts are %v: expected at least 1000 of each", verdictCounts)
	}
}
