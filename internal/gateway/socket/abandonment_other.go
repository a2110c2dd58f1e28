//go:build !linux

package socket

func readPeerState(uintptr) peerState { return peerState{} }

func readUnreadBytes(uintptr) int { return 0 }

func limitUnsentBytes(uintptr) error { return nil }
