package identity

import (
	"context"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/platform/netclient"
)

const (
	// httpReadInterval separates the reads that use HTTP although a channel is idle. Their headers name the service's members.
	httpReadInterval = 5 * time.Second
	// channelRetryDelay follows a failed handshake, as with a proxy that does not pass WebSocket.
	channelRetryDelay = 10 * time.Second
)

// channelPool reads the log over idle export channels, which costs a third of an HTTP request. Without one it uses HTTP,
// and opens another channel in the background, so no read waits for a handshake.
type channelPool struct {
	network *netclient.Client
	// Handshakes outlive their read. They end with lifetime.
	lifetime   context.Context
	cancel     context.CancelFunc
	handshakes sync.WaitGroup

	mutex   sync.Mutex
	servers map[string]*serverChannels // By base URL.
}

type serverChannels struct {
	idle                []*plc.ExportChannel
	httpReadAt, retryAt time.Time
	isOpening           bool
}

func newChannelPool(network *netclient.Client) *channelPool {
	p := &channelPool{network: network, servers: make(map[string]*serverChannels)}
	p.lifetime, p.cancel = context.WithCancel(context.Background())
	return p
}

// stop closes the channels, after the last call of export has returned.
func (p *channelPool) stop() {
	p.cancel()
	p.handshakes.Wait()
	for _, server := range p.servers {
		server.closeIdle()
	}
}

func (s *serverChannels) closeIdle() {
	for _, channel := range s.idle {
		channel.Close()
	}
	s.idle = nil
}

// bindService returns the export of a service. A channel cannot fail over, so a replicated one is read over HTTP.
func (p *channelPool) bindService(client plc.Client, serviceURL string) exportFunc {
	return func(ctx context.Context, request plc.ExportRequest) (plc.ExportPage, error) {
		if member, memberCount := p.network.SelectMember(serviceURL); memberCount > 1 || member != serviceURL {
			return client.Export(ctx, request)
		}
		return p.export(ctx, client, serviceURL, request)
	}
}

// export is client.Export for the one server at origin.
func (p *channelPool) export(ctx context.Context, client plc.Client, origin string, request plc.ExportRequest) (plc.ExportPage, error) {
	if request.Slots != nil {
		return client.Export(ctx, request)
	}
	server, channel := p.takeChannel(client.BaseURL)
	if channel != nil {
		page, err := channel.Export(ctx, request)
		if p.returnChannel(server, channel, err); err == nil || ctx.Err() != nil {
			return page, err
		}
	}
	page, err := client.Export(ctx, request)
	if err == nil && page.OffersChannel {
		p.openChannel(server, origin, client.BaseURL)
	}
	return page, err
}

func (p *channelPool) takeChannel(baseURL string) (server *serverChannels, channel *plc.ExportChannel) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if server = p.servers[baseURL]; server == nil {
		server = new(serverChannels)
		p.servers[baseURL] = server
	}
	if last := len(server.idle) - 1; last >= 0 && time.Since(server.httpReadAt) < httpReadInterval {
		channel, server.idle = server.idle[last], server.idle[:last]
	} else {
		server.httpReadAt = time.Now()
	}
	return server, channel
}

// returnChannel closes all idle channels after a failure. Otherwise each could cost a timeout.
func (p *channelPool) returnChannel(server *serverChannels, channel *plc.ExportChannel, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if server.idle = append(server.idle, channel); err != nil {
		server.closeIdle()
	}
}

func (p *channelPool) openChannel(server *serverChannels, origin, baseURL string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(server.idle) > 0 || server.isOpening || time.Now().Before(server.retryAt) || p.lifetime.Err() != nil {
		return
	}
	server.isOpening = true
	p.handshakes.Go(func() {
		ctx, cancel := context.WithTimeout(p.lifetime, maxBarrierTimeout)
		defer cancel()
		var channel *plc.ExportChannel
		dial, err := p.network.SelectDialer(origin)
		if err == nil {
			channel, err = plc.OpenExportChannel(ctx, dial, baseURL)
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if server.isOpening = false; err == nil {
			server.idle = append(server.idle, channel)
		} else {
			server.retryAt = time.Now().Add(channelRetryDelay)
		}
	})
}
