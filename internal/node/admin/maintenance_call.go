package admin

import (
	"context"
	"io"
	"net/http"

	"github.com/bivane/fabric/internal/format/wire"
)

// PathMaintenanceCall takes an encoded wire.MaintenanceCall and returns a wire.MaintenanceResult.
const PathMaintenanceCall = "/v1/maintenance"

// CallMaintenance runs one step of a backup, restore or revival.
func (c Client) CallMaintenance(ctx context.Context, call *wire.MaintenanceCall) (*wire.MaintenanceResult, error) {
	encoded, err := call.MarshalVT()
	if err != nil {
		return nil, err
	}
	response, err := c.sendRequest(ctx, http.MethodPost, PathMaintenanceCall, encoded)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if encoded, err = io.ReadAll(response.Body); err != nil {
		return nil, err
	}
	result := &wire.MaintenanceResult{}
	return result, result.UnmarshalVT(encoded)
}
