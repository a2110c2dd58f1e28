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
