package migration

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeImportLeavesBoundedSpaceForSmallStates(t *testing.T) {
	m := &Migrator{}
	m.disk.reserveSpace(&receiver{}, 100<<20)
	m.SetSpareDiskBytes(64 << 20)
	for range (2 << 20) / chunkBytes {
		require.NoError(t, m.admitStateSize("small", chunkBytes))
		m.disk.reserveSpace(&receiver{}, chunkBytes)
	}
	require.ErrorIs(t, m.admitStateSize("small", chunkBytes), errNoDiskSpace)
}
