package session

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/service"
)

// Other gateways have admitted these states, so only the table's own limit applies.
func TestPresenceTableIsBounded(t *testing.T) {
	table := presenceTable{}
	source, data := &presenceEdge{}, make([]byte, service.MaxPresenceBytes)
	for index := range 2 * maxPresenceTableBytes / len(data) {
		table.applyChange(source, &wire.Presence{ClientId: strconv.Itoa(index), Data: data})
	}
	require.LessOrEqual(t, table.entries.Len()*len(data), maxPresenceTableBytes)
	require.Greater(t, table.entries.Len()*len(data), maxAdmittedPresenceBytes)
}

// Otherwise a neighbour would keep a state whose removal no difference reports.
func TestCompleteStateOmitsUnflushedChanges(t *testing.T) {
	table := presenceTable{}
	source := &presenceEdge{}
	flushed := &wire.Presence{ClientId: "b", Data: []byte("1")}
	table.applyChange(source, flushed)
	table.applyChange(source, &wire.Presence{ClientId: "a", Data: []byte("1")})
	require.Len(t, table.takeDifferences(1), 1)
	require.Equal(t, []*wire.Presence{flushed}, selectChanges(table.listAll(), nil))
	table.applyChange(source, &wire.Presence{ClientId: "a", Removed: true})
	require.Empty(t, selectChanges(table.takeDifferences(1), nil))
}
