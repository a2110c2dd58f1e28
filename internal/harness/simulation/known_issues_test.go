package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
)

// journal/bugs/upgrade-steps-omit-absent-node.md
func TestDocumentServesAfterAnUpgradeWithoutOneNode(t *testing.T) {
	s := newScript(t)
	s.runFor(6 * time.Second)
	s.upgradeCluster("Z")
	var symptom error
	if !s.RunUntil(3*timeouts.Recovery, s.startWrite("A")) {
		progress := getFabric(s.getNode("A")).Recovery().DescribeProgress()
		require.Equal(t, wire.ErrorCode_ERROR_CODE_RECOVERY_BLOCKED, progress.GetCode())
		symptom = errors.New(progress.Message)
	}
	knownbug.ExpectFailure(t, symptom)
}

// journal/bugs/home-shard-collapse.md
func TestOwnerKeepsItsGoodputUnderAFloodWithoutATenant(t *testing.T) {
	s, tenant, answerCount := newScript(t), admission.NoTenant, 0
	s.getNode("A").SetCPUSlowdown(100)
	measureGoodput := func(addedCountPerNode int) int {
		for _, node := range s.getNodes("DEFG") {
			for range addedCountPerNode {
				s.repeatRequest(node, &tenant, func(time.Duration) { answerCount++ })
			}
		}
		s.runFor(8 * time.Second)
		answerCount = 0
		s.runFor(5 * time.Second)
		return answerCount
	}
	capacity := measureGoodput(50)
	var symptom error
	if goodput := measureGoodput(3000); goodput < capacity*85/100 {
		symptom = fmt.Errorf("%d answers in 5 s, with a capacity of %d", goodput, capacity)
	}
	knownbug.ExpectFailure(t, symptom)
}
