package socket

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"reflect"
	"sync"
	"unsafe"
)

// A tls.Conn keeps its input buffers at the size of the largest record that it has read: 3.5 KB after the handshake, and
// over 16 KB after one paste. It has no method that frees them, so an idle connection gives them up through these fields.
// Only tls.Conn.Read uses them after the handshake.
var (
	rawInputOffset  = findTLSField[bytes.Buffer]("rawInput")
	plaintextOffset = findTLSField[bytes.Reader]("input")
	handshakeOffset = findTLSField[bytes.Buffer]("hand")
	// These two keep secrets that only the handshake and ConnectionState use.
	exporterOffset   = findTLSField[keyExporter]("ekm")
	resumptionOffset = findTLSField[[]byte]("resumptionSecret")
)

type keyExporter = func(label string, context []byte, length int) ([]byte, error)

// recordBufferPool holds the rawInput of idle connections.
var recordBufferPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func findTLSField[T any](name string) uintptr {
	field, found := reflect.TypeFor[tls.Conn]().FieldByName(name)
	if !found || field.Type != reflect.TypeFor[T]() {
		panic(fmt.Sprintf("tls.Conn of this Go version has no field %s of type %v", name, reflect.TypeFor[T]()))
	}
	return field.Offset
}

func getTLSField[T any](conn *tls.Conn, offset uintptr) *T {
	return (*T)(unsafe.Add(unsafe.Pointer(conn), offset))
}

// releaseBuffers follows a Read that has found no input. It keeps the buffers while they hold part of a record or of a message.
func (c *encryptedConn) releaseBuffers() {
	rawInput, handshake := getTLSField[bytes.Buffer](c.Conn, rawInputOffset), getTLSField[bytes.Buffer](c.Conn, handshakeOffset)
	plaintext := getTLSField[bytes.Reader](c.Conn, plaintextOffset)
	if rawInput.Len()+handshake.Len()+plaintext.Len() > 0 {
		return
	}
	if c.borrowed != nil {
		rawInput.Reset()
		*c.borrowed = *rawInput
		recordBufferPool.Put(c.borrowed)
	} else {
		*getTLSField[keyExporter](c.Conn, exporterOffset), *getTLSField[[]byte](c.Conn, resumptionOffset) = nil, nil
	}
	*rawInput, *handshake, *plaintext = bytes.Buffer{}, bytes.Buffer{}, bytes.Reader{}
	c.borrowed, c.isReleased = nil, true
}

// borrowBuffer precedes the first Read after releaseBuffers.
func (c *encryptedConn) borrowBuffer() {
	c.borrowed, c.isReleased = recordBufferPool.Get().(*bytes.Buffer), false
	*getTLSField[bytes.Buffer](c.Conn, rawInputOffset) = *c.borrowed
}
