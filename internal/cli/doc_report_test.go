package cli_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func formatLines(first, last int) string {
	var lines strings.Builder
	for number := first; number <= last; number++ {
		fmt.Fprintln(&lines, "line", number)
	}
	return lines.String()
}

func TestRepeatedAppendOfLinesAddsOnlyTheMissingOnes(t *testing.T) {
	startGateway(t, nil)
	arguments := []string{"doc", "append", "notes", "--lines", "--client-id=x", "--client-seq=1"}
	captureOutput(t, "", "doc", "append", "notes", "other\n")
	for _, lineCount := range []int{1000, 1100, 1100, 10} {
		require.Equal(t, fmt.Sprintf("appended %d edits\n", lineCount), captureOutput(t, formatLines(1, lineCount), arguments...))
	}
	require.Equal(t, "appended 701 edits\n", captureOutput(t, formatLines(500, 1200), append(arguments[:5:5], "--client-seq=500")...))
	requireCommandError(t, "after 4 acknowledged lines: client_seq_reused", formatLines(1, 4)+formatLines(6, 1300), arguments...)
	require.Equal(t, "other\n"+formatLines(1, 1200), captureOutput(t, "", "doc", "read", "notes", "--raw"))

	captureOutput(t, "start", "doc", "snapshot", "notes", "--seq=5")
	requireCommandError(t, "from line 1201, with --client-seq 1201", formatLines(1, 1300), arguments...)
	require.Equal(t, "start"+formatLines(5, 1200), captureOutput(t, "", "doc", "read", "notes", "--raw"))
}

func TestSnapshotThatIsNotKeptIsNotReportedAsAReplacement(t *testing.T) {
	startGateway(t, nil)
	captureOutput(t, formatLines(1, 3), "doc", "append", "notes", "--lines")
	require.Equal(t, "replaced the edits up to seq 2\n", captureOutput(t, "first", "doc", "snapshot", "notes", "--seq=2"))
	require.Equal(t, "not kept: the document has a later snapshot, at seq 2\n", captureOutput(t, "second", "doc", "snapshot", "notes", "--seq=1"))
	require.JSONEq(t, `{"seq": 1, "superseded_by": 2}`, captureOutput(t, "second", "doc", "snapshot", "notes", "--seq=1", "--json"))
}

func TestRefusedAppendCreatesNoDocument(t *testing.T) {
	startGateway(t, nil)
	for code, flags := range map[string][]string{
		"expected_seq_mismatch": {"x", "--expected-seq=5"},
		"client_seq_gap":        {"x", "--client-id=c", "--client-seq=2"},
		"edit_too_large":        {"--lines"},
	} {
		requireCommandError(t, code, strings.Repeat("x", 5<<20), append([]string{"doc", "append", code}, flags...)...)
		requireCommandError(t, "not_found", "", "doc", "read", code)
	}
}
