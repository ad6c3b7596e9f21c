package sandbox

import (
	"encoding/binary"
	"errors"
	"net/netip"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"
)

// Offsets in the kernel's struct bpf_sk_lookup.
const (
	lookupFamily    = 8
	lookupProtocol  = 12
	lookupRemoteIP4 = 16
	lookupLocalIP4  = 40
	lookupLocalPort = 60
)

// The steering map's keys are the diverted loopback ports, and foreignKey.
const foreignKey, maxDiverted = 0, 3

// Divert sends new connections to a loopback port to Exit, whether or not anything
// listens there, until Undivert. Those from Probe go through.
func (n *Net) Divert(port int) error {
	raw, err := n.Exit.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { err = n.steering.Put(uint32(port), uint64(fd)) })
	return errors.Join(closed, err)
}

// Undivert ends a Divert.
func (n *Net) Undivert(port int) error { return n.steering.Delete(uint32(port)) }

// steerToExit makes Exit accept connections to every port of every foreign address.
// A socket lookup program does that without connection tracking, so traffic between
// the parts pays nothing for it.
func (n *Net) steerToExit() (err error) {
	n.steering, err = ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.SockHash, KeySize: 4, ValueSize: 8, MaxEntries: 1 + maxDiverted})
	if err != nil {
		return err
	}
	n.resources = append(n.resources, n.steering)
	if err := n.Divert(foreignKey); err != nil {
		return err
	}
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{
		Name:         "tidewell_exit",
		Type:         ebpf.SkLookup,
		AttachType:   ebpf.AttachSkLookup,
		Instructions: steeringProgram(n.steering),
	})
	if err != nil {
		return err
	}
	defer program.Close() // the link keeps it
	attached, err := link.AttachNetNs(int(n.namespace.Fd()), program)
	if err != nil {
		return err
	}
	n.resources = append(n.resources, attached)
	return nil
}

// asWord returns an address as a program loads it.
func asWord(addr netip.Addr) int32 { return int32(binary.LittleEndian.Uint32(addr.AsSlice())) }

func steeringProgram(sockets *ebpf.Map) asm.Instructions {
	const (
		lookup, socket, key = asm.R6, asm.R7, asm.R8
		steer, pass         = "steer", "pass"
		verdictPass         = 1
	)
	return asm.Instructions{
		asm.Mov.Reg(lookup, asm.R1),
		asm.LoadMem(asm.R2, lookup, lookupFamily, asm.Word),
		asm.JNE.Imm(asm.R2, unix.AF_INET, pass),
		asm.LoadMem(asm.R2, lookup, lookupProtocol, asm.Word),
		asm.JNE.Imm(asm.R2, unix.IPPROTO_TCP, pass),
		asm.LoadMem(asm.R2, lookup, lookupLocalIP4, asm.Word),
		asm.JEq.Imm32(asm.R2, asWord(ownAddr), pass),
		asm.JEq.Imm32(asm.R2, asWord(ProxyAddr), pass), // a wake rebuilds the connections from there
		asm.Mov.Imm(key, foreignKey),
		asm.And.Imm(asm.R2, 0xff), // the address's first byte
		asm.JNE.Imm(asm.R2, 127, steer),
		asm.LoadMem(asm.R2, lookup, lookupRemoteIP4, asm.Word),
		asm.JEq.Imm32(asm.R2, asWord(probeAddr), pass),
		asm.LoadMem(key, lookup, lookupLocalPort, asm.Word),

		asm.StoreMem(asm.RFP, -4, key, asm.Word).WithSymbol(steer),
		asm.LoadMapPtr(asm.R1, sockets.FD()),
		asm.Mov.Reg(asm.R2, asm.RFP),
		asm.Add.Imm(asm.R2, -4),
		asm.FnMapLookupElem.Call(),
		asm.JEq.Imm(asm.R0, 0, pass),
		asm.Mov.Reg(socket, asm.R0),

		asm.Mov.Reg(asm.R1, lookup),
		asm.Mov.Reg(asm.R2, socket),
		asm.Mov.Imm(asm.R3, 0),
		asm.FnSkAssign.Call(),
		asm.Mov.Reg(asm.R1, socket),
		asm.FnSkRelease.Call(),

		asm.Mov.Imm(asm.R0, verdictPass).WithSymbol(pass),
		asm.Return(),
	}
}
