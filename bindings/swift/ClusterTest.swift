// The Swift binding against a real three-node cluster, run by the `instep` program on PATH in the working folder. It stops
// at the first failure.

import Foundation
import Instep

let patience: TimeInterval = 30

func start(_ arguments: [String]) throws -> Process {
    try Process.run(URL(fileURLWithPath: "/usr/bin/env"), arguments: ["instep"] + arguments)
}

func run(_ arguments: [String]) throws {
    let command = try start(arguments)
    command.waitUntilExit()
    try same(command.terminationStatus, 0)
}

func admin(_ arguments: String...) throws {
    try run(["space"] + arguments + ["--cluster=cluster/cluster.toml", "--admin=cluster/admin.key"])
}

func enrol(_ folder: String) throws -> String {
    try admin("grant", "north", initDevice(folder: folder, clusterFile: "cluster/cluster.toml"), "--role=writer")
    return folder
}

struct Failure: Error {
    let line: Int
    let what: String
}

func same<T: Equatable>(_ actual: T, _ expected: T, line: Int = #line) throws {
    if actual != expected { throw Failure(line: line, what: "expected \(expected), got \(actual)") }
}

func fails<T>(_ name: String, line: Int = #line, _ call: () throws -> T) throws {
    do { _ = try call() } catch let error as InstepError where "\(error)".hasPrefix(name) { return }
    throw Failure(line: line, what: "expected \(name)")
}

func aTabletWorksOfflineTakesAPhotoAndFetchesAnother() throws {
    let pixels = Data((0..<1_000_000).map { UInt8($0 % 251) })
    let officeDevice = try Device(folder: enrol("office"))
    let north = officeDevice.spaceId(name: "north")
    let office = try officeDevice.join(spaceId: north, types: nil)
    let drawing = try office.create(typeName: "photo", content: .bytes(data: pixels))
    try office.waitSaved(written: drawing, timeout: patience)

    let tabletDevice = try Device(folder: enrol("tablet"))
    try tabletDevice.setPace(pace: .paused)
    let tablet = try tabletDevice.join(spaceId: north, types: ["work_order"], onDemand: ["photo"])
    let order = try tablet.putNamed(typeName: "work_order", name: "A-1", row: .json(text: #"{"title":"Gleis 🚧"}"#))
    let photo = try tablet.create(typeName: "photo", content: .bytes(data: pixels.prefix(500_000)))
    try fails("TimedOut") { try tablet.waitSaved(written: order, timeout: 0) }
    try fails("Invalid") { try tablet.waitSaved(written: order, timeout: -0.1) }
    try fails("Invalid") { try tablet.sync(timeout: .nan) }
    try fails("Invalid") { try Device(folder: "tablet", beat: -1) }
    try fails("TypeNotSelected") { try tablet.create(typeName: "drawing", content: .json(text: "{}")) }
    try fails("Locked") { try Device(folder: "tablet") }

    try tabletDevice.setPace(pace: .live)
    try same(tablet.sync(timeout: patience).refused.count, 0)
    try tablet.waitSaved(written: order, timeout: .infinity)
    try tablet.waitSaved(written: photo, timeout: .greatestFiniteMagnitude)
    try same(office.sync(timeout: patience).refused.count, 0)
    try same(office.openBytes(id: photo.id)?.read(offset: 0, length: 2_000_000), pixels.prefix(500_000))
    try same(officeDevice.changed(typeName: "work_order", values: true).items.last?.name, "A-1")
    try office.keepTable(typeName: "work_order", indexes: [["title"]])
    let found = try office.query(sql: "SELECT id FROM work_order WHERE value->>'title' = ?", params: #"["Gleis 🚧"]"#)
    try same(found.rows, #"[["\#(order.id)"]]"#)
    try fails("Invalid") { try office.query(sql: "DELETE FROM work_order") }

    try same(tablet.entry(id: drawing.id).state, ObjectState.skipped)
    try same(tablet.fetch(id: drawing.id, timeout: patience).entry.state, .present)
    try same(tablet.openBytes(id: drawing.id)?.read(offset: 0, length: 2_000_000), pixels)
    try officeDevice.shutdown()
    try tabletDevice.shutdown()
    try same(verifyDevice(folder: "tablet"), [])
}

/// The waits that are cancelled would never end by themselves.
func waitsHoldUpNothingAndEndWhenCancelled() async throws {
    let device = try Device(folder: enrol("suspending"))
    try device.setPace(pace: .paused)
    let space = try device.join(spaceId: device.spaceId(name: "north"), types: ["note"]).asynchronous()
    try await space.keepTable(typeName: "note")
    let (events, sql) = (space.watchEvents(), "SELECT count(*) FROM note")
    var counts = try space.watch(sql: sql).makeAsyncIterator()
    try same(await counts.next()?.rows, "[[0]]")
    let note = try await space.create(typeName: "note", content: .json(text: "{}"))
    try same(await counts.next()?.rows, "[[1]]")

    var waits = [Task { _ = try await space.sync() }, Task { try await space.waitSaved(written: note) }]
    for _ in 0..<200 {
        let results = try space.liveQuery(sql: sql)
        let first = try await results.next()
        waits.append(Task { _ = try await results.next(after: first.next) })
    }
    try same(await space.status().unsaved, 1)
    for wait in waits {
        wait.cancel()
        guard case .failure(is CancellationError) = await wait.result else {
            throw Failure(line: #line, what: "a wait has not been cancelled")
        }
    }

    try device.setPace(pace: .live)
    for try await event in events where event == .saved(id: note.id, change: note.change) { break }
    try same(await space.unsaved().items.count, 0)
    try device.shutdown()
}

@main
enum ClusterTest {
    static func main() async throws {
        let nodes = try start(["cluster", "up", "cluster"])
        defer { nodes.terminate() }
        try run(["cluster", "status", "cluster", "--wait", "60"])
        try admin("create", "north")
        try aTabletWorksOfflineTakesAPhotoAndFetchesAnother()
        try await waitsHoldUpNothingAndEndWhenCancelled()
        print("the Swift test passed")
    }
}
