package generator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/checker"
	"github.com/bivane/fabric/internal/serving/service/servicetest"
)

const secondGroup = `[[documents]]
name = "second"
count = 3
edits_per_second = 1000
max_editor_rate = 20
initial_bytes = [100, 1000]
`

// corruptPages applies corrupt to the reads of the second group's first document.
func corruptPages(corrupt func(*wire.Page)) servicetest.Interceptor {
	return func(documentID string, _ *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		response := execute().CloneVT()
		if documentID == "second/0" && response.Page != nil {
			corrupt(response.Page)
		}
		done(response)
	}
}

func TestYjsEditsAreDeliveredAndConfirmed(t *testing.T) {
	for editors, expected := range map[string][]uint64{"[1, 1]": {60, 60, 0}, "[2, 2]": {120, 120, 120}} {
		t.Run(editors, func(t *testing.T) {
			measured := runGenerator(t, secondGroup+"protocol = 'y-websocket'\npresence_fraction = 1\neditors = "+editors, nil)
			group := measured.Groups[1]
			require.Empty(t, measured.Violations)
			require.Equal(t, expected, []uint64{group.Offered, group.Acknowledged, group.Delivery.Count()})
			require.Equal(t, expected[2] > 0, group.Presence.Count() > 0)
		})
	}
}

func TestYjsTravellersResendEditsTypedOffline(t *testing.T) {
	measured := runGenerator(t, secondGroup+"protocol = 'y-websocket'\n[[moves]]\ndocuments = 'second'\ncount = 3\nover = '0s'\noffline = '300ms'", nil)
	require.Empty(t, measured.Violations)
	require.Equal(t, measured.Groups[1].Offered, measured.Groups[1].Acknowledged)
}

func TestSessionsGoOnToOtherDocumentsAndDeleteSome(t *testing.T) {
	for _, protocol := range []string{"native", "y-websocket"} {
		t.Run(protocol, func(t *testing.T) {
			measured := runGenerator(t, secondGroup+"session = '400ms'\nnew_fraction = 0.5\ndeleted_fraction = 0.5\nprotocol = '"+protocol+"'", nil)
			group := measured.Groups[1]
			require.Empty(t, measured.Violations)
			require.Greater(t, measured.Documents, 6)
			require.Equal(t, group.Offered, group.Acknowledged)
			require.NotZero(t, group.Delete.Count())
			require.Equal(t, group.Open.Count(), group.OpenExcess.Count())
		})
	}
}

func TestSnapshotsAreChecked(t *testing.T) {
	measured := runGenerator(t, secondGroup+"snapshot_fraction = 0.5", corruptPages(func(page *wire.Page) {
		if page.Snapshot != nil {
			page.Snapshot.Data[0]++
		}
	}))
	require.NotZero(t, measured.Groups[1].Snapshot.Count())
	require.Equal(t, map[checker.Kind]int{checker.PhantomEdit: 1}, measured.ViolationCounts)
}

func TestSampledDocumentsAreVerifiedAgainstTheirSeed(t *testing.T) {
	measured := runScenario(t, "closed_probes = 10\n"+testScenario+secondGroup+"idle = true", corruptPages(func(page *wire.Page) {
		page.Edits = page.Edits[min(1, len(page.Edits)):]
	}))
	require.Equal(t, 6, measured.Documents)
	require.Equal(t, map[checker.Kind]int{checker.LostEdit: 1}, measured.ViolationCounts)
}
