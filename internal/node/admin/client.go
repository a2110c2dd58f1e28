package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/bivane/fabric/client/protocol"
)

// MaxCommandBytes bounds a command and its refusal, which may hold the whole cluster state.
const MaxCommandBytes = 16 << 20

// Client calls the admin port of one node.
type Client struct {
	URL, Token string
	// HTTP defaults to http.DefaultClient.
	HTTP *http.Client
	// Cookies is optional. Without it, each command that needs the node's cookie is sent twice.
	Cookies *CookieCache
}

// Error is a node's refusal of a request.
type Error struct {
	Status int    `json:"status"`
	Code   string `json:"code"`
	Detail string `json:"detail"`
	SignatureRequest
}

func (e *Error) Error() string {
	return fmt.Sprintf("%s (HTTP %d)", cmp.Or(e.Detail, http.StatusText(e.Status)), e.Status)
}

// Call sends body as JSON and decodes the reply into result, or copies it if result is an io.Writer. Either may be nil.
func (c Client) Call(ctx context.Context, method, path string, body, result any) error {
	var encoded bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&encoded).Encode(body); err != nil {
			return err
		}
	}
	response, err := c.sendRequest(ctx, method, path, encoded.Bytes())
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if writer, isWriter := cmp.Or[any](result, io.Discard).(io.Writer); isWriter {
		_, err := io.Copy(writer, response.Body)
		return err
	}
	return json.NewDecoder(response.Body).Decode(result)
}

func readRefusal(response *http.Response) *Error {
	refusal := &Error{Status: response.StatusCode}
	if body, _ := io.ReadAll(io.LimitReader(response.Body, MaxCommandBytes)); len(body) > 0 && json.Unmarshal(body, refusal) != nil {
		refusal.Detail = fmt.Sprintf("%.200q", bytes.TrimSpace(body))
	}
	if refusal.Code == protocol.CodeUnknownEndpoint {
		refusal.Detail += "; this is a node's client port, not its admin port"
	} else if refusal.Code == "" && refusal.Status == http.StatusNotFound {
		refusal.Detail += "; the node may run an earlier release, which lacks this command"
	}
	return refusal
}

// sendRequest returns a successful response, whose body the caller closes.
func (c Client) sendRequest(ctx context.Context, method, path string, body []byte) (*http.Response, error) {
	cache, token := cmp.Or(c.Cookies, &CookieCache{}), c.Token
	if cookie := cache.cookie.Load(); cookie != nil {
		token = *cookie
	}
	for isRepeated := false; ; isRepeated = true {
		response, err := c.sendWithToken(ctx, method, path, body, token)
		if err != nil || response.StatusCode < http.StatusMultipleChoices {
			return response, err
		}
		refusal := readRefusal(response)
		response.Body.Close()
		cookie, err := readRequestedCookie(response)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", refusal, err)
		}
		if cookie == "" || isRepeated {
			return nil, refusal
		}
		token = cookie
		cache.cookie.Store(&cookie)
	}
}

func (c Client) sendWithToken(ctx context.Context, method, path string, body []byte, token string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(c.URL, "/")+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	return cmp.Or(c.HTTP, http.DefaultClient).Do(request)
}
