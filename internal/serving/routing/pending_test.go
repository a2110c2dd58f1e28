package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
)

func TestRetriedAppendThatMeetsADeletionIsNotRefused(t *testing.T) {
	response := &wire.Response{Error: wire.NewError(wire.ErrorCode_ERROR_CODE_DELETED, "deleted")}
	ResolveRetry(&wire.Request{Operation: &wire.Request_Append{Append: &wire.Append{}}}, response)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_UNAVAILABLE, response.Error.GetCode())
}

func TestRetriedSnapshotOrMoveThatMeetsADeletionIsNotRefused(t *testing.T) {
	for _, request := range []*wire.Request{
		{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{}}}, {Operation: &wire.Request_Move{Move: &wire.Move{}}},
	} {
		response := wire.NewFailure(wire.ErrorCode_ERROR_CODE_DELETED, "deleted")
		ResolveRetry(request, response)
		require.Equal(t, wire.ErrorCode_ERROR_CODE_UNAVAILABLE, response.Error.GetCode())
	}
}
