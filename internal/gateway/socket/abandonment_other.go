//go:build !linux

package socket

func readPeerState(uintptr) peerState { return peerState{} }
