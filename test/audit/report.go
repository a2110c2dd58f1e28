package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/bivane/fabric/test/audit/check"
	"github.com/bivane/fabric/test/audit/history"
)

const maxExamplesPerRule = 3

// checkRecord prints the outcomes, examples of violations and the count for each rule.
func (o *options) checkRecord(events []*history.Event) error {
	result := check.VerifyRecord(events, o.timeouts)
	report := &strings.Builder{}
	writeOutcomes(report, events)
	violationCounts := map[string]int{}
	for _, violation := range result.Violations {
		if violationCounts[violation.Rule]++; violationCounts[violation.Rule] <= maxExamplesPerRule {
			event, _ := json.Marshal(violation.Event)
			fmt.Fprintf(report, "VIOLATION %s: %.400s\n  %.700s\n", violation.Rule, violation.Message, event)
		}
	}
	for _, rule := range slices.Sorted(maps.Keys(result.CheckCounts)) {
		fmt.Fprintf(report, "%-28s %9d checks %6d violations\n", rule, result.CheckCounts[rule], violationCounts[rule])
	}
	fmt.Fprintf(report, "%d events, %d violations, slowest edit after a heal %.2f s\n",
		len(events), len(result.Violations), result.SlowestRecovery.Seconds())
	if _, err := fmt.Fprint(o.output, report); err != nil {
		return err
	}
	if len(result.Violations) > 0 {
		return fmt.Errorf("violations: %v", violationCounts)
	}
	return nil
}

func writeOutcomes(report *strings.Builder, events []*history.Event) {
	outcomeCounts := map[string]map[string]int{}
	for _, event := range events {
		name := strings.TrimSpace(event.Protocol + " " + string(event.Kind))
		if outcomeCounts[name] == nil {
			outcomeCounts[name] = map[string]int{}
		}
		outcomeCounts[name][cmp.Or(event.GetCode(), "ok")]++
	}
	for _, name := range slices.Sorted(maps.Keys(outcomeCounts)) {
		fmt.Fprintf(report, "%-20s %s\n", name, strings.TrimPrefix(fmt.Sprint(outcomeCounts[name]), "map"))
	}
}
