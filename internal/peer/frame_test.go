package peer

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzReadFrame(f *testing.F) {
	seed := frame{kind: kindRequest, call: 7, name: "x", body: []byte("body")}
	f.Add(append(seed.appendHead(nil), seed.body...))
	f.Add(bytes.Repeat([]byte{0xff}, 20))
	f.Fuzz(func(t *testing.T, data []byte) {
		got, err := readFrame(bytes.NewReader(data))
		if err != nil {
			return
		}
		require.True(t, bytes.HasPrefix(data, append(got.appendHead(nil), got.body...)))
		if whole, done, _ := new(assembly).add(got); done {
			require.Equal(t, got.body, whole)
		}
		require.Error(t, decodeFailure(got.name, got.body))
	})
}

func FuzzParseHello(f *testing.F) {
	f.Add(hello{1, 2, "a/b"}.String())
	f.Fuzz(func(t *testing.T, text string) {
		if h, err := parseHello([]string{text}); err == nil {
			again, err := parseHello([]string{h.String()})
			require.NoError(t, err)
			require.Equal(t, h, again)
		}
	})
}

func FuzzWaybill(f *testing.F) {
	f.Add(append(waybill{1, 2, "who"}.encode(), "the stream"...))
	f.Fuzz(func(t *testing.T, data []byte) {
		stream := bytes.NewBuffer(data)
		if bill, err := readWaybill(stream); err == nil {
			require.Equal(t, data, append(bill.encode(), stream.Bytes()...), "it must leave the rest to the service")
		}
	})
}
