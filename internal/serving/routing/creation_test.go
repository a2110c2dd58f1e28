package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
)

// creationCounter is a Handler whose creations never end.
type creationCounter struct {
	Handler
	count int
}

func (c *creationCounter) CreateDocument(Creation, func(*wire.Record, *wire.Error)) { c.count++ }

func TestRouterChargesTheTenantOnlyForAnImplicitCreation(t *testing.T) {
	const tenant, waitingCount = 1, 100
	countCreationsInOneTurn := func(request *wire.Request) int {
		var now time.Duration
		controller := admission.New(admission.Config{Clock: host.NewClock(time.Time{}), Now: func() time.Duration { return now }, Wake: func() {}})
		counter := &creationCounter{}
		creating := &route{router: &Router{env: &host.Environment{Admission: controller}, handler: counter}}
		request.Tenant = tenant
		for range waitingCount {
			controller.AwaitShare(tenant, admission.Read, 0, func() { creating.createDocument(&pendingRequest{request: request}, false, nil) })
		}
		now += time.Millisecond
		controller.RunTurn(func() {})
		return counter.count
	}
	for _, request := range []*wire.Request{
		{Operation: &wire.Request_Append{Append: &wire.Append{}}}, {Operation: &wire.Request_Read{Read: &wire.Read{}}},
	} {
		require.Equal(t, 20, countCreationsInOneTurn(request), "a turn starts 4 ms of cost, and each creation adds 200 µs")
	}
	explicit := &wire.Request{Operation: &wire.Request_Create{Create: &wire.Create{}}}
	require.Equal(t, waitingCount, countCreationsInOneTurn(explicit), "service.EstimateCost already includes an explicit creation")
}
