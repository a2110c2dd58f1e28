package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCreationReplacesAMemberWhoseDiskHangs(t *testing.T) {
	for _, hungSite := range []string{"A", "B"} {
		t.Run(hungSite, func(t *testing.T) {
			s := newEmptyScript(t, newScriptConfig())
			s.getNode(hungSite).Disk.SetHung(true)
			require.Less(t, s.writeAt("A"), 1500*time.Millisecond)
			require.NotContains(t, s.getMemberSites(), hungSite)
			s.healAndVerify()
		})
	}
}
