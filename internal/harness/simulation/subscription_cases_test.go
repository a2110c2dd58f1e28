package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/serving/service"
)

func TestOverlappingOpensDoNotHideFailureFromSubscriber(t *testing.T) {
	s := newScript(t)
	subscriber := s.connectClient(viewerClient, "E")
	s.runUntil(func() bool { return subscriber.isOpened })
	for _, node := range s.getNodes("ABC") {
		node.CutPower()
	}
	for range maxSubscriberSilence / time.Second {
		s.connectClient(viewerClient, "E")
		s.runFor(time.Second)
	}
	require.False(t, subscriber.isOpened && !subscriber.isStalled, "the subscriber has received no error")
	s.healAndVerify()
}

func TestSubscriberReceivesErrorAfterOneRequestTimeout(t *testing.T) {
	s := newScript(t)
	subscriber := s.connectClient(viewerClient, "E")
	s.runUntil(func() bool { return subscriber.isOpened })
	for _, node := range s.getNodes("ABC") {
		node.Crash()
	}
	s.runFor(service.RequestTimeout + time.Second)
	require.False(t, subscriber.isOpened && !subscriber.isStalled, "the subscriber has received no error")
	s.healAndVerify()
}
