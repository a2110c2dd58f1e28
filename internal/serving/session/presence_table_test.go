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
	table := presenceTable{entries: map[string][]presenceEntry{}, flushed: map[string][]presenceEntry{}}
	source, data := &presenceEdge{}, make([]byte, service.MaxPresenceBytes)
	for index := range 2 * maxPresenceTableBytes / len(data) {
		table.applyChange(source, &wire.Presence{ClientId: strconv.Itoa(index), Data: data})
	}
	require.LessOrEqual(t, len(table.entries)*len(data), maxPresenceTableBytes)
	require.Greater(t, len(table.entries)*len(data), maxAdmittedPresenceBytes)
}
