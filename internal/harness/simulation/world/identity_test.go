package world_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/simulation/world"
)

func TestCloneRunsBesideItsOriginalOnACopyOfTheDisk(t *testing.T) {
	p := newPair(world.Config{})
	writeKey := func(key string) {
		p.receiver.Do(func() {
			p.receiver.Environment().Disk.Set([]byte(key), nil)
			p.receiver.Environment().Disk.AfterSync(func() {})
		})
		p.RunFor(time.Second)
	}
	writeKey("before")
	clone := p.receiver.Clone("elsewhere")
	clone.Start()
	writeKey("after")
	require.Equal(t, "b-1", clone.Environment().Self.Name)
	require.NotEqual(t, p.receiver.Environment().BootID, clone.Environment().BootID)
	for key, expected := range map[string]bool{"before": true, "after": false} {
		_, found := clone.Disk.Synced().Get([]byte(key))
		require.Equal(t, expected, found, key)
	}
}

func TestFormerAddressReachesNoNode(t *testing.T) {
	for isSilent, expected := range map[bool]error{false: world.ErrRefused, true: world.ErrDialTimeout} {
		p := newPair(world.Config{})
		p.IsUnusedAddressSilent = isSilent
		p.receiver.SetAddress("elsewhere")
		p.receiver.Start()
		p.RunFor(10 * time.Second)
		require.ErrorIs(t, getRecorder(p.sender).closeCause, expected)

		p.SetLoadBalancer("b-1", p.receiver)
		p.dial()
		keys := p.sendFrames(1)
		p.RunFor(time.Second)
		require.Equal(t, keys, getRecorder(p.receiver).keys)
	}
}

func TestHeldFramesArriveAfterThoseOfALaterConnection(t *testing.T) {
	p := newPair(world.Config{})
	p.RunFor(time.Second)
	release := p.sender.HoldConnections(p.receiver)
	heldKeys := p.sendFrames(3)
	p.sender.Do(func() { p.sender.Environment().Network.Close(p.connection) })
	p.dial()
	laterKeys := p.sendFrames(1)
	p.RunFor(time.Minute)
	require.Equal(t, laterKeys, getRecorder(p.receiver).keys)
	release()
	p.RunFor(time.Millisecond)
	require.Equal(t, append(laterKeys, heldKeys...), getRecorder(p.receiver).keys)
}
