//go:build !linux

package node

func reserveHeap(int) {}

func adviseHugePages(bool) {}
