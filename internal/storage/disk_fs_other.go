//go:build !linux

package storage

import "github.com/cockroachdb/pebble/v2/vfs"

// DiskFS is the operating system's file system.
var DiskFS = vfs.Default

func dropCachedPages(vfs.FS, string) {}
