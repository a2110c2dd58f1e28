package checker

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

// operation is an append by a client of its own, or a full read.
type operation struct {
	clientID string
	isRead   bool
	// seq is the result of an append, and log of a read.
	seq int
	log []string
}

var logModel = porcupine.Model{
	Init: func() any { return []string{} },
	Step: func(state, input, _ any) (bool, any) {
		log, op := state.([]string), input.(*operation)
		if op.isRead {
			return slices.Equal(log, op.log), log
		}
		return op.seq == len(log)+1, append(slices.Clone(log), op.clientID)
	},
	Equal: func(a, b any) bool { return slices.Equal(a.([]string), b.([]string)) },
}

// generateHistory interleaves the call, the effect and the return of random operations on a correct
// log. Operation 0 is the final read. It returns the operation index of each call and each return.
func generateHistory(random *rand.Rand) (operations []*operation, events []int) {
	operations = []*operation{{isRead: true}}
	var steps []int
	for index := 1; index <= 6; index++ {
		operations = append(operations, &operation{clientID: strconv.Itoa(index), isRead: random.IntN(3) == 0})
		steps = append(steps, index, index, index)
	}
	random.Shuffle(len(steps), func(a, b int) { steps[a], steps[b] = steps[b], steps[a] })
	var log []string
	stepCounts := map[int]int{}
	for _, index := range append(steps, 0, 0, 0) {
		stepCounts[index]++
		switch op := operations[index]; {
		case stepCounts[index] != 2:
			events = append(events, index)
		case op.isRead:
			op.log = slices.Clone(log)
		default:
			log = append(log, op.clientID)
			op.seq = len(log)
		}
	}
	return operations, events
}

// mutateHistory changes the timing or one result. The history may remain linearizable.
func mutateHistory(random *rand.Rand, operations []*operation, events []int) {
	switch op := operations[random.IntN(len(operations))]; {
	case random.IntN(2) == 0:
		a, b := random.IntN(len(events)-2), random.IntN(len(events)-2)
		events[a], events[b] = events[b], events[a]
	case !op.isRead:
		op.seq = random.IntN(len(operations))
	case len(op.log) > 0 && random.IntN(2) == 0:
		op.log[random.IntN(len(op.log))] = strconv.Itoa(random.IntN(len(operations)))
	default:
		op.log = slices.Clone(operations[0].log[:random.IntN(len(operations[0].log)+1)])
	}
}

func checkWithPorcupine(operations []*operation, events []int) bool {
	var history []porcupine.Event
	for position, index := range events {
		isReturn := slices.Index(events, index) < position
		history = append(history, porcupine.Event{Kind: porcupine.EventKind(isReturn), Value: operations[index], Id: index})
	}
	return porcupine.CheckEvents(logModel, history)
}

func listViolations(operations []*operation, events []int) (violations []Violation) {
	checker := &Checker{FailureDomains: testDomains, Report: func(v Violation) { violations = append(violations, v) }}
	document, readers := checker.NewDocument("notes"), map[int]*Reader{}
	for position, index := range events {
		switch op, isCall := operations[index], slices.Index(events, index) == position; {
		case isCall && index == 0:
			readers[index] = document.BeginFinalRead("final")
		case isCall && op.isRead:
			readers[index] = document.BeginRead(op.clientID, 0)
		case isCall:
			document.AddWriter(op.clientID).RecordSubmit([]byte(op.clientID))
		case op.isRead:
			var edits []Edit
			for offset, clientID := range op.log {
				edits = append(edits, newEdit(uint64(offset+1), clientID, 1))
			}
			recordRead(readers[index], newHead(uint64(len(edits))), edits...)
		default:
			document.AddWriter(op.clientID).RecordAck(newAck(1, uint64(op.seq)))
		}
	}
	return violations
}

func TestCheckerAgreesWithPorcupine(t *testing.T) {
	verdictCounts := map[bool]int{}
	for seed := range uint64(20_000) {
		random := rand.New(rand.NewPCG(seed, 0))
		operations, events := generateHistory(random)
		for range seed % 3 {
			mutateHistory(random, operations, events)
		}
		isLinearizable := checkWithPorcupine(operations, events)
		violations := listViolations(operations, events)
		require.Equal(t, isLinearizable, len(violations) == 0, "seed %d: %v", seed, violations)
		verdictCounts[isLinearizable]++
	}
	require.Greater(t, min(verdictCounts[true], verdictCounts[false]), 5000)
}
