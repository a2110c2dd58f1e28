package storage_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/bivane/fabric/internal/storage"
)

const childDirectoryVariable = "BIVANE_TEST_CHILD_DIRECTORY"

// runInChildProcess runs body in a new process, because a seccomp filter cannot be removed and a
// process does not conflict with its own file locks. prepare runs first, in the parent.
func runInChildProcess(t *testing.T, prepare, body func(directory string)) {
	if directory := os.Getenv(childDirectoryVariable); directory != "" {
		body(directory)
		return
	}
	directory := t.TempDir()
	prepare(directory)
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childDirectoryVariable+"="+directory)
	output, err := child.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// failSystemCall makes the kernel answer a system call of this process with errno from now on.
func failSystemCall(t *testing.T, number uint32, errno unix.Errno) {
	instructions := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: number, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(errno)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	require.NoError(t, unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	_, _, result := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, uintptr(unsafe.Pointer(&program)))
	require.Zero(t, result)
}

func TestCommitIsNotAcknowledgedUnlessTheKernelSyncsIt(t *testing.T) {
	runInChildProcess(t, func(string) {}, func(directory string) {
		// The sizes select the sync after an inline write, after padding, and after a write by a goroutine.
		sizes := [][2]int{{100, 100}, {1 << 20, 100}, {100, 1 << 20}}
		var stores []*pebbleStore
		for index, size := range sizes {
			stores = append(stores, openDirectory(t, filepath.Join(directory, strconv.Itoa(index))))
			stores[index].fill("first", 1, size[0])
			stores[index].fill("second", 1, size[0])
		}
		failSystemCall(t, unix.SYS_IO_SUBMIT, unix.EIO)
		failSystemCall(t, unix.SYS_FDATASYNC, unix.EIO)
		for index, store := range stores {
			store.Set([]byte("key"), make([]byte, sizes[index][1]))
			store.startSync()
			select {
			case <-store.syncIDs:
				require.Fail(t, "the commit was acknowledged without a sync", "value sizes %v", sizes[index])
			case failure := <-store.failures:
				require.ErrorIs(t, failure, unix.EIO)
			}
		}
	})
}

// countUnsyncedPages asks the kernel how much of the file at path is only in the page cache.
func countUnsyncedPages(t *testing.T, path string) uint64 {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	var statistics unix.Cachestat_t
	if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &statistics, 0); err != nil {
		t.Skip("cachestat(2) is unavailable:", err)
	}
	return statistics.Dirty + statistics.Writeback
}

func TestAcknowledgedCommitLeavesNoDirtyPage(t *testing.T) {
	directory := t.TempDir()
	controlPath := filepath.Join(directory, "control")
	require.NoError(t, os.WriteFile(controlPath, []byte("unsynced"), 0o600))
	if countUnsyncedPages(t, controlPath) == 0 {
		t.Skip("the file system of the temporary directory reports no dirty pages")
	}
	store := openDirectory(t, directory)
	defer store.close()
	for _, size := range []int{100, 100, 100, 1 << 20, 100, 100} {
		store.fill("key", 1, size)
		paths, _ := filepath.Glob(filepath.Join(directory, "*.wal"))
		require.Zero(t, countUnsyncedPages(t, paths[len(paths)-1]), "value size %d", size)
	}
}

func TestStoreRunsWithoutWritebackHintsAndAsynchronousSyncs(t *testing.T) {
	runInChildProcess(t, func(string) {}, func(directory string) {
		failSystemCall(t, unix.SYS_SYNC_FILE_RANGE, unix.ENOSYS)
		failSystemCall(t, unix.SYS_IO_SETUP, unix.EAGAIN)
		for bootCount := range 3 {
			store := openDirectory(t, directory)
			go func() { panic(<-store.failures) }()
			require.Len(t, readContents(store), 2000*bootCount)
			store.fill(fmt.Sprint("first", bootCount), 1000, 2000)
			store.fill(fmt.Sprint("second", bootCount), 1000, 2000)
			store.close()
		}
	})
}

func TestSecondProcessIsRefused(t *testing.T) {
	runInChildProcess(t, func(directory string) { t.Cleanup(openDirectory(t, directory).close) }, func(directory string) {
		// The first process stands for an earlier release, which must be able to start again.
		formatPath := filepath.Join(directory, "BIVANE_FORMAT")
		require.NoError(t, os.WriteFile(formatPath, []byte("3\n"), 0o600))
		_, err := tryOpenStore(t, storage.DiskFS, directory, 0)
		require.ErrorContains(t, err, "in use by another process")
		version, err := os.ReadFile(formatPath)
		require.NoError(t, err)
		require.Equal(t, "3\n", string(version))
	})
}
