package fabric_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/serving/service"
)

func (c *cluster) openSubjectSession(subject string) *recorder {
	return c.openSession(0, service.OpenOptions{ClientID: "writer", Subject: subject, Editor: true})
}

func TestAppendThatRefusesAliasIsNotAppliedUnderAnotherSubject(t *testing.T) {
	c := newCluster(t)
	newRefusingAppend := func() *wire.Append {
		edits := newAppend(1, "a")
		edits.RefusesAlias = true
		return edits
	}
	for range 2 {
		require.EqualValues(t, 1, c.appendInSession(c.openSubjectSession("alice"), newRefusingAppend()).Acks[0].FirstSeq)
		failure := c.appendInSession(c.openSubjectSession("bob"), newRefusingAppend()).Error
		require.Equal(t, wire.ErrorCode_ERROR_CODE_CLIENT_ID_TAKEN, failure.GetCode())
	}
	require.EqualValues(t, 1, c.readSeq())
}
