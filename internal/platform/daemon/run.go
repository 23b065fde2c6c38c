package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/scheduler"
)

// Run operates a service until ctx is canceled, which returns nil, or until
// the service fails.
func Run(ctx context.Context, config Config, open OpenFunc) (err error) {
	sockets, err := readSocketLimits(cmp.Or(config.BufferBytes, DefaultBufferBytes))
	if err != nil {
		return err
	}
	listener := config.Listener
	if listener == nil {
		if listener, err = Listen(config.Listen); err != nil {
			return err
		}
	}
	defer listener.Close()
	address := listener.Addr()
	// A restart can take seconds to open its files. A refused connection sends a client to another
	// member at once, while an accepted one would wait. A first start keeps its port reserved.
	listensAfterOpen := config.Listener == nil && hasFormatFile(cmp.Or(config.FS, vfs.Default), config.DataDir)
	if listensAfterOpen {
		if err := listener.Close(); err != nil {
			return err
		}
	}

	logWriter := startLogWriter(cmp.Or[io.Writer](config.LogOutput, os.Stderr))
	defer logWriter.Close()
	traffic := new(trafficCounters)
	node, err := newNode(config, address, newLogger(logWriter, config.LogLevel, config.LogsJSON), traffic, sockets)
	if err != nil {
		return err
	}
	defer node.Network.Close()
	lock, err := OpenDataDirectory(node.FS, node.DataDir, config.Role)
	if err != nil {
		return err
	}
	defer lock.Close()
	if node.adminTokens, err = loadAdminTokens(node, config); err != nil {
		return err
	}
	stopping := make(chan struct{})
	node.Stopping, node.terminating = stopping, ctx.Done()

	service, err := open(node)
	if err != nil {
		return err
	}
	node.Disk.SetStarting(false)
	if err := node.checkFormatParts(); err != nil {
		return errors.Join(err, service.Close())
	}
	if listensAfterOpen {
		if listener, err = Listen(address.String()); err != nil {
			return errors.Join(err, service.Close())
		}
		defer listener.Close()
	}
	registerMetrics(node, service, traffic)
	registerEndpoints(node, service)
	node.Logger.Info("listening", "role", config.Role, "address", address, "url", node.PublicURL)
	schedulerCtx, stopScheduler := context.WithCancel(context.WithoutCancel(ctx))
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stopScheduler()
	tasks.Go(func() {
		if config.IsSimulated {
			return
		}
		if err := node.Scheduler.Run(schedulerCtx); err != nil {
			node.Logger.Error("the scheduler continues without measuring the network poller's delay", "error", err)
		}
	})
	err = serve(ctx, node, service, newCountingListener(listener, traffic, sockets), stopping, config.ShutdownDelay)
	return errors.Join(err, service.Close())
}

// Listen opens a TCP listener. An address without a host listens on loopback.
func Listen(address string) (net.Listener, error) {
	if !strings.Contains(address, ":") {
		address = ":" + address
	}
	if strings.HasPrefix(address, ":") {
		address = "127.0.0.1" + address
	}
	return net.Listen("tcp", address)
}

func newNode(config Config, address net.Addr, logger *slog.Logger, traffic *trafficCounters, sockets socketLimits) (*Node, error) {
	_, port, _ := net.SplitHostPort(address.String())
	publicURL, err := netclient.NormalizeURL(cmp.Or(config.PublicURL, "http://localhost:"+port))
	if err != nil {
		return nil, fmt.Errorf("--public-url: %w", err)
	}
	node := &Node{
		Role:      config.Role,
		Logger:    logger,
		Metrics:   prometheus.NewRegistry(),
		FS:        cmp.Or(config.FS, vfs.Default),
		DataDir:   config.DataDir,
		PublicURL: publicURL,
		DID:       netclient.WebDID(publicURL),
		Router:    xrpc.NewRouter(logger),
		Scheduler: scheduler.New(runtime.GOMAXPROCS(0)),
		Memory:    scheduler.NewBudget(cmp.Or(config.BufferBytes, DefaultBufferBytes)),
		Now:       config.Now,
		identity:  publicURL + " " + address.String(),
		sockets:   sockets,
		startedAt: time.Now(),

		Archive: config.Archive, IsNewService: config.IsNewService,
	}
	limitBodies(node.Router, node.Memory.Capacity())
	node.Metrics.MustRegister(node.Scheduler, prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "mumble_buffer_bytes", Help: "The used part of --buffer-bytes."},
		func() float64 { return float64(node.Memory.Used()) }))
	node.trustedProxies = config.TrustedProxies
	if node.Now == nil {
		node.Now = time.Now
	}
	network := netclient.Config{AllowPrivateNetwork: config.AllowPrivateNetwork, Resolver: config.Resolver, Dial: sockets.limitDial(config.Dial, traffic)}
	network.HonorsRetryAfter, network.MaxIdleConnections = true, cap(sockets.all)/8
	if config.FS == nil || config.IsSimulated {
		node.witnessDir = config.WitnessDir
		network.MembersFile, network.MembersFS = filepath.Join(config.DataDir, "known-members.json"), config.FS
	}
	network.UserAgent = fmt.Sprintf("mumble/%s (+%s)", Version(), publicURL)
	node.Network = netclient.New(network)
	return node, nil
}
