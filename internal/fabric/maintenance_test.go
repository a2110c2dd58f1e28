package fabric_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/location"
	"github.com/bivane/fabric/internal/wire"
)

func TestMalformedMaintenanceCallsAreRefused(t *testing.T) {
	newInspection := func(key string, record *wire.Record) *wire.MaintenanceCall {
		return &wire.MaintenanceCall{Key: key, Operation: &wire.MaintenanceCall_Inspection{Inspection: &wire.Inspection{Record: record}}}
	}
	newRestore := func(key string) *wire.MaintenanceCall {
		request := &wire.Request{Operation: &wire.Request_Restore{Restore: &wire.Restore{PartCount: 1}}}
		return &wire.MaintenanceCall{Key: key, Operation: &wire.MaintenanceCall_Request{Request: request}}
	}
	c, key := newCluster(t), location.DocumentKey(documentID)
	node := c.Nodes()[0]
	for _, call := range []*wire.MaintenanceCall{
		newInspection(key, location.NewRecord(1, []*wire.Member{{}})),
		newInspection(key, &wire.Record{}),
		newInspection("s1024", nil),
		newRestore(""),
		newRestore("d"),
		newRestore(documentID),
		{Key: key},
	} {
		var result *wire.MaintenanceResult
		node.Do(func() {
			getFabric(node).Maintenance().Execute(call, func(actual *wire.MaintenanceResult) { result = actual })
		})
		require.True(t, c.RunUntil(time.Minute, func() bool { return result != nil }))
		require.Equal(t, wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, result.Response.GetError().GetCode(), "call %v", call)
	}
}
