package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"github.com/bivane/fabric/client/protocol"
)

const (
	readBufferBytes = 4 << 10
	// maxServerFrameBytes holds a snapshot of the largest document and the edits of its page.
	maxServerFrameBytes = protocol.MaxDocumentBytes + 16<<20
)

func parseBaseURL(baseURL string) (*url.URL, error) {
	parsed, err := url.Parse(baseURL)
	if err != nil || parsed.Host == "" || parsed.RawQuery != "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, fmt.Errorf("the URL %q must have the form http://host:port or https://host:port", baseURL)
	}
	return parsed, nil
}

// dialNode returns a connection on which the node has sent Hello. It runs without c.mutex.
func (c *Client) dialNode(ctx context.Context, baseURL, query string) (*connection, error) {
	target, err := parseBaseURL(baseURL)
	if err != nil {
		return nil, err
	}
	target = target.JoinPath("v1", "ws")
	target.Scheme = strings.Replace(target.Scheme, "http", "ws", 1)
	target.RawQuery = query
	processDialCount.Add(1)
	defer processDialCount.Add(-1)
	startedAt := readClock()
	dialer := ws.Dialer{Protocols: []string{protocol.Subprotocol}, NetDial: c.config.Dial, TLSConfig: c.config.TLSConfig}
	var overload error
	dialer.OnStatusError = func(_ int, _ []byte, response io.Reader) { overload = parseOverload(response) }
	stream, buffered, _, err := dialer.Dial(ctx, target.String())
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", baseURL, cmp.Or(overload, err))
	}
	conn := &connection{client: c, stream: stream, baseURL: strings.TrimSuffix(baseURL, "/"), rttSamples: make(chan time.Duration, maxSampleCount)}
	conn.initializeReader(buffered)
	stop := context.AfterFunc(ctx, func() { stream.Close() })
	conn.hello, err = conn.readHello()
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		stream.Close()
		return nil, fmt.Errorf("connect to %s: %w", baseURL, err)
	}
	conn.handshakeDuration = readClock() - startedAt
	conn.rtt = conn.handshakeDuration / 2 // The handshakes take at least two round trips.
	c.takeSiteMap(conn.hello)
	return conn, nil
}

// dialOptionalNode is dialNode for a Client that has a connection, which it does not leave for a slow node.
func (c *Client) dialOptionalNode(ctx context.Context, baseURL, query string) (*connection, error) {
	conn, err := c.dialNode(ctx, baseURL, query)
	if err == nil && conn.hello.GetIsSlow() {
		conn.stream.Close()
		return nil, fmt.Errorf("connect to %s: the node's network is slow", baseURL)
	}
	return conn, err
}

// dialNearerNode is dialOptionalNode for a return, which a loaded node postpones.
func (c *Client) dialNearerNode(ctx context.Context, baseURL, query string) (*connection, error) {
	conn, err := c.dialOptionalNode(ctx, baseURL, query)
	if err == nil && conn.hello.GetIsLoaded() {
		conn.stream.Close()
		return nil, fmt.Errorf("connect to %s: the node is recovering, busy or nearly full", baseURL)
	}
	return conn, err
}

// parseOverload returns the error that an HTTP response with the status 429 stands for, and otherwise nil.
func parseOverload(encoded io.Reader) error {
	response, err := http.ReadResponse(bufio.NewReader(encoded), nil) //nolint:bodyclose // The dialer closes the connection.
	if err != nil || response.StatusCode != http.StatusTooManyRequests {
		return nil //nolint:nilerr // The dialer reports the status.
	}
	failure := protocol.NewError(protocol.CodeOverloaded, "the handshake got the status %d", response.StatusCode)
	if seconds, err := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16); err == nil {
		failure.RetryAfterMs = uint32(1000 * seconds)
	}
	return failure
}

// getOverloadDelay returns how long to stay away from a node after err, which is 0 unless it is overloaded.
func getOverloadDelay(err error) time.Duration {
	if failure, _ := errors.AsType[*Error](err); failure.GetCode() == protocol.CodeOverloaded {
		return getRetryDelay(failure, 0)
	}
	return 0
}

// initializeReader starts the input with what the handshake has read ahead. buffered may be nil.
func (c *connection) initializeReader(buffered *bufio.Reader) {
	var source io.Reader = (*silenceRecorder)(c)
	if buffered != nil {
		readAhead, _ := buffered.Peek(buffered.Buffered())
		source = io.MultiReader(bytes.NewReader(bytes.Clone(readAhead)), source)
		ws.PutReader(buffered)
	}
	c.frames = wsutil.Reader{
		Source: bufio.NewReaderSize(source, readBufferBytes), State: ws.StateClientSide,
		MaxMessageSize: maxServerFrameBytes, OnIntermediate: c.handleControlFrame,
	}
}

func (c *connection) readHello() (*protocol.Hello, error) {
	messages, _, err := c.readMessages(nil)
	if err != nil {
		return nil, err
	}
	for _, message := range messages {
		if refusal := message.GetGoAway(); refusal != nil {
			return nil, refusal
		}
		if notice := message.GetBusy(); notice != nil {
			c.recordBusy(notice)
		}
		c.avoidDuration += time.Duration(message.GetAvoidSiteMs()) * time.Millisecond
	}
	if len(messages) == 0 || messages[0].GetHello() == nil {
		return nil, errors.New("the first message is not Hello")
	}
	return messages[0].GetHello(), nil
}
