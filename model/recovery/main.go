// Command recovery checks the recovery rules of one Raft group against disk rollbacks, moves, cloned nodes and node
// removal. It prints one table row for each experiment, and exits with 1 if a verdict is unexpected.
package main

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime/debug"
	"time"
)

var (
	namePattern            = flag.String("run", "", "run only the experiments whose \"variant | size\" matches this regular expression")
	selectsLong            = flag.Bool("long", false, "run the long experiments instead of the short ones")
	printsTraces           = flag.Bool("traces", false, "print the counterexample of each violation")
	customScope            = flag.String("scope", "", "check only the final rules, in this scope")
	customWalkCount        = flag.Int("walks", 0, "with -scope, run this many random walks instead of an exhaustive search")
	customChecksOnlySafety = flag.Bool("safety", false, "with -scope, check only safety")
	stateLimit             = flag.Int("state-limit", 100_000_000, "abort an exhaustive search above this state count")
)

type experiment struct {
	name, scopeText string
	rules
	scope
	// expected is the violation to search for. If it is empty, every property must hold.
	expected violation
	// prefix holds a regular expression for each step that is replayed before the search.
	prefix []string
	// walkCount is the number of random walks, or 0 for an exhaustive search.
	walkCount                                  int
	isLong, checksOnlySafety, mayMissViolation bool
}

func (e *experiment) isReported(failure violation) bool {
	return e.expected == "" || e.expected == failure
}

func (e *experiment) checkState(m *model, s *state) violation {
	if failure := m.checkSafety(s); failure != "" {
		return failure
	}
	if e.checksOnlySafety {
		return ""
	}
	switch e.expected {
	case "", blockedAfterHeal, blockedInRegion, blockedAfterStop, blockedAfterFullStop:
		if failure := m.checkLiveness(s); e.isReported(failure) {
			return failure
		}
	}
	return ""
}

// runExperiment prints the row of e, and reports whether the verdict is the expected one.
func runExperiment(e *experiment) bool {
	startTime := time.Now()
	search, method := runExhaustiveSearch, "exhaustive"
	if e.walkCount > 0 {
		search = runRandomSearch
	}
	outcome := search(e)
	verdict := "holds"
	switch {
	case outcome.failure != "" && e.walkCount > 0:
		method, verdict = fmt.Sprintf("random, seed %d", outcome.failingSeed), string(outcome.failure)
	case e.walkCount > 0:
		method = fmt.Sprintf("random, %d walks, %d moves", e.walkCount, outcome.moveCount)
	case outcome.failure != "":
		method, verdict = "breadth-first", fmt.Sprintf("%s in %d steps", outcome.failure, len(outcome.trace))
	}
	if len(e.prefix) > 0 {
		method += fmt.Sprintf(" after %d scripted steps", len(e.prefix))
	}
	isExpected := outcome.failure == e.expected || e.mayMissViolation
	switch {
	case !isExpected:
		verdict = "UNEXPECTED: " + verdict
	case outcome.failure != e.expected:
		verdict = "defect missed"
	case e.checksOnlySafety:
		verdict = "safety holds"
	}
	fmt.Printf("| %s | %s | %d | %s | %s | %.1f |\n", e.name, e.scopeText, outcome.stateCount, method, verdict, time.Since(startTime).Seconds())
	if *printsTraces {
		for index, line := range outcome.trace {
			fmt.Printf("    %2d. %s\n", index+1, line)
		}
	}
	return isExpected
}

func main() {
	flag.Parse()
	debug.SetGCPercent(25)
	pattern, err := regexp.Compile(*namePattern)
	if err != nil {
		fmt.Fprintf(os.Stderr, "-run %q is not a regular expression: %v\n", *namePattern, err)
		os.Exit(2)
	}
	fmt.Println("| variant | size | states | search | verdict | seconds |\n|---|---|---|---|---|---|")
	unexpectedCount := 0
	for _, e := range listExperiments() {
		if pattern.MatchString(e.name+" | "+e.scopeText) && e.isLong == *selectsLong && !runExperiment(&e) {
			unexpectedCount++
		}
	}
	if unexpectedCount > 0 {
		fmt.Fprintf(os.Stderr, "%d experiments had an unexpected verdict\n", unexpectedCount)
		os.Exit(1)
	}
}
