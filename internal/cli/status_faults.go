package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/bivane/fabric/internal/format/wire"
)

// maxPrintedSplits bounds the unavailable documents that the table shows, and also its home shards.
const maxPrintedSplits = 20

func printUnavailable(table io.Writer, status *wire.ClusterStatus) {
	if len(status.Unavailable) == 0 {
		return
	}
	joinNames := func(names []string) string { return cmp.Or(strings.Join(names, ", "), "-") }
	fmt.Fprintln(table, "UNAVAILABLE\tCONDITION\tNODES TO BRING BACK\tEMPTIED NODES\tREMOVED NODES")
	var documentCount, shardCount uint32
	for _, split := range status.Unavailable {
		name, printedCount := fmt.Sprintf("document %q", split.GetDocumentId()), &documentCount
		if split.GetDocumentId() == "" {
			name, printedCount = fmt.Sprintf("home shard %d", split.GetHomeShard()), &shardCount
		}
		if *printedCount < maxPrintedSplits {
			*printedCount++
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", name, split.Condition,
				joinNames(split.UnreachableNodes), joinNames(split.EmptiedNodes), joinNames(split.RemovedNodes))
		}
	}
	if printedCount := documentCount + shardCount; status.UnavailableSplits > printedCount {
		fmt.Fprintf(table, "%d more are unavailable. `bivane revive` lists all of them, and changes nothing.\n", status.UnavailableSplits-printedCount)
	}
	fmt.Fprintln(table)
}

func printFaultCounts(table io.Writer, status *wire.ClusterStatus) {
	printCount := func(label string, count uint32) {
		if count > 0 {
			fmt.Fprintf(table, "%s:\t%d\n", label, count)
		}
	}
	printCount("Unavailable home shards", status.UnavailableHomeShards)
	printCount("Documents without a reachable replica", status.UnreachableDocuments)
	printCount("Documents with an unfinished restore", status.RestoringDocuments)
	printCount("Lost documents", status.LostDocuments)
	printCount(fmt.Sprintf("Documents with more than %d replicas", status.TargetReplicas), status.OverReplicatedSplits)
}

func printProblems(output io.Writer, status *wire.ClusterStatus) {
	for _, problem := range status.Problems {
		fmt.Fprintf(output, "Problem: %s.\n", problem)
	}
}
