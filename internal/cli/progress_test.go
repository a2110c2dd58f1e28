package cli

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/node/admin"
)

// statusScript answers each request with the next status, and repeats the last one for an hour.
type statusScript struct {
	statuses     []*wire.ClusterStatus
	requestCount int
}

func (s *statusScript) RoundTrip(*http.Request) (*http.Response, error) {
	if s.requestCount++; s.requestCount > 3600 {
		return nil, errors.New("the command has polled for an hour")
	}
	recorder := httptest.NewRecorder()
	err := json.NewEncoder(recorder).Encode(s.statuses[min(s.requestCount, len(s.statuses))-1])
	return recorder.Result(), err
}

func TestWaitEndsOnlyWithProofOrANamedCause(t *testing.T) {
	waitForRepair := func(command *cobra.Command, client admin.Client) error {
		return followProgress(command, client, nil, describeRepairProgress)
	}
	waitForDrain := func(command *cobra.Command, client admin.Client) error {
		return waitUntilDrained(command, client, &wire.Target{Site: "paris", Node: "paris-2"})
	}
	partial, noQuorum := &wire.ClusterStatus{Partial: true}, &wire.ClusterStatus{UnderReplicatedSplits: 2, UnavailableSplits: 2}
	otherNode := &wire.ClusterStatus{Nodes: []*wire.NodeStatus{{Site: "paris", Name: "paris-1", Draining: true}}}
	newDrainStatus := func(replicaCount, unavailableCount, usableDomainCount uint32) *wire.ClusterStatus {
		return &wire.ClusterStatus{
			Nodes:             []*wire.NodeStatus{{Site: "paris", Name: "paris-2", Draining: true, Replicas: replicaCount}},
			UnavailableSplits: unavailableCount, UsableFailureDomains: usableDomainCount, TargetReplicas: 3,
		}
	}
	var slowDrain, drainBesideOutage []*wire.ClusterStatus
	for index := range uint32(101) {
		slowDrain = append(slowDrain, newDrainStatus(1, 0, 3))
		drainBesideOutage = append(drainBesideOutage, newDrainStatus(100-index, 1, 3))
	}
	slowDrain = append(slowDrain, newDrainStatus(0, 0, 3))
	unregistered := newDrainStatus(2, 0, 3)
	unregistered.Nodes[0].UnregisteredReplicas = 2
	for name, test := range map[string]struct {
		wait          func(*cobra.Command, admin.Client) error
		statuses      []*wire.ClusterStatus
		expectedError string
	}{
		"node that joins":         {waitForRepair, []*wire.ClusterStatus{partial, {UnderReplicatedSplits: 1}, {}}, ""},
		"node that never joins":   {waitForRepair, []*wire.ClusterStatus{partial}, "has not joined"},
		"quorum that returns":     {waitForRepair, []*wire.ClusterStatus{noQuorum, noQuorum, {}}, ""},
		"quorum that stays lost":  {waitForRepair, []*wire.ClusterStatus{noQuorum}, "bivane revive"},
		"drain of an absent node": {waitForDrain, []*wire.ClusterStatus{otherNode}, "no longer lists"},
		"drain without a quorum":  {waitForDrain, []*wire.ClusterStatus{newDrainStatus(5, 1, 3)}, "have no quorum"},
		"drain without a domain":  {waitForDrain, []*wire.ClusterStatus{newDrainStatus(5, 0, 2)}, "2 failure domains"},
		"unregistered replicas":   {waitForDrain, []*wire.ClusterStatus{unregistered}, "bivane salvage"},
		"slow drain":              {waitForDrain, slowDrain, ""},
		"drain beside an outage":  {waitForDrain, drainBesideOutage, ""},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				command, script := &cobra.Command{}, &statusScript{statuses: test.statuses}
				command.SetContext(t.Context())
				command.SetErr(io.Discard)
				err := test.wait(command, admin.Client{URL: "http://node", HTTP: &http.Client{Transport: script}})
				if test.expectedError != "" {
					require.ErrorContains(t, err, test.expectedError)
					return
				}
				require.NoError(t, err)
				require.Equal(t, len(test.statuses), script.requestCount)
			})
		})
	}
}
