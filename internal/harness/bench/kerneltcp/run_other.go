//go:build !linux

package kerneltcp

import (
	"context"
	"errors"
	"io"
)

// Run needs Linux.
func Run(context.Context, *Options, io.Writer) error {
	return errors.New("network namespaces need Linux")
}
