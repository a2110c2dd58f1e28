//go:build !linux

package socket

func readPeerState(uintptr) peerState { return peerState{} }

func readUnreadBytes(uintptr) int { return 0 }
