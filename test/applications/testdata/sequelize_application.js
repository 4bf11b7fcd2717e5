// A freight application on Sequelize. See application_test.go for its protocol.
import { createInterface } from "node:readline";
import { DataTypes, Op, Sequelize, Transaction, UniqueConstraintError } from "sequelize";

const SERIALIZATION_FAILURE = "40001";
const sequelize = new Sequelize(process.env.DATABASE_URL, {
  logging: false, define: { underscored: true }, pool: { max: 8 },
});
const createUniqueText = () => ({ type: DataTypes.STRING, allowNull: false, unique: true });
const createCounter = () => ({ type: DataTypes.INTEGER, defaultValue: 0 });
const createRequiredKey = (name) => ({ foreignKey: { name, allowNull: false }, onDelete: "CASCADE" });

const Carrier = sequelize.define("carrier", { code: createUniqueText(), rate: createCounter() });
const Account = sequelize.define("account", { name: createUniqueText(), balance: createCounter() });
const Shipment = sequelize.define("shipment", {
  tracking: createUniqueText(),
  status: { type: DataTypes.ENUM("draft", "booked", "delivered"), defaultValue: "draft" },
  details: DataTypes.JSONB,
  tags: DataTypes.ARRAY(DataTypes.TEXT),
}, { version: true });
const Event = sequelize.define("event", {
  id: { type: DataTypes.UUID, defaultValue: DataTypes.UUIDV4, primaryKey: true },
  kind: DataTypes.STRING,
}, { paranoid: true });
const Item = sequelize.define("item", { sku: DataTypes.STRING, quantity: createCounter() }, {
  indexes: [{ unique: true, fields: ["shipment_id", "sku"] }],
});
const AuditEntry = sequelize.define("audit_entry", { message: DataTypes.TEXT });
for (const [parent, child] of [[Account, Shipment], [Account, Event], [Shipment, Event], [Shipment, Item]]) {
  parent.hasMany(child, createRequiredKey(`${parent.name}Id`));
  child.belongsTo(parent, createRequiredKey(`${parent.name}Id`));
}
Shipment.belongsTo(Carrier);

const findAccount = (tenant, number) => Account.findOne({ where: { name: `${tenant}-${number % 3}` } });
const findShipment = (tenant, number, options) =>
  Shipment.findOne({ where: { tracking: `${tenant}-${number}` }, ...options });
const listItems = async (shipment) =>
  (await shipment.getItems({ order: ["sku"] })).map((item) => [item.sku, item.quantity]);

const steps = {
  async findOrCreateAccount(tenant, number) {
    return (await Account.findOrCreate({ where: { name: `${tenant}-${number % 3}` } }))[1];
  },
  async findOrCreateTakenName(tenant, number) {
    const where = { balance: -1 - number };
    return Account.findOrCreate({ where, defaults: { name: `${tenant}-${number % 3}` } }).catch((error) => error.name);
  },
  async upsertCarrier(tenant, number) {
    return (await Carrier.upsert({ code: `${tenant}-${number >> 1}`, rate: number }))[0].rate;
  },
  async bookShipment(tenant, number) {
    const account = await findAccount(tenant, number);
    return sequelize.transaction(async (transaction) => {
      const carrier = await Carrier.findOne({ where: { code: `${tenant}-${number >> 1}` }, transaction });
      const shipment = await account.createShipment({
        tracking: `${tenant}-${number}`, carrierId: carrier.id, details: { number }, tags: ["é", "it's"],
        items: ["a", "b", "c"].map((sku) => ({ sku, quantity: number })),
        events: [{ accountId: account.id, kind: "created" }],
      }, { include: [Item, Event], transaction });
      await account.increment("balance", { by: 2, transaction });
      await shipment.reload({ include: [Carrier, Item], transaction });
      return [shipment.carrier.rate, shipment.items.length, shipment.tags];
    });
  },
  async lockAndSave(tenant, number) {
    const { id } = await findShipment(tenant, number);
    return sequelize.transaction(async (transaction) => {
      const shipment = await Shipment.findByPk(id, { lock: transaction.LOCK.UPDATE, transaction });
      await shipment.update({ status: "booked", "details.isLocked": true }, { transaction });
      const items = await shipment.getItems({ transaction });
      for (const item of items) await item.update({ quantity: item.quantity + 1 }, { transaction });
      return [shipment.version, shipment.details];
    });
  },
  async rollBackSavepoint(tenant, number) {
    const shipment = await findShipment(tenant, number);
    await sequelize.transaction(async (outer) => {
      await sequelize.transaction({ transaction: outer }, async (transaction) => {
        await shipment.createItem({ sku: "undone" }, { transaction });
        await shipment.createItem({ sku: "a" }, { transaction });
      }).catch((error) => {
        if (!(error instanceof UniqueConstraintError)) throw error;
      });
      await shipment.createItem({ sku: "d" }, { transaction: outer });
    });
    return listItems(shipment);
  },
  async upsertInBulk(tenant, number) {
    const shipment = await findShipment(tenant, number);
    const rows = ["a", "e"].map((sku) => ({ shipmentId: shipment.id, sku, quantity: 9 }));
    await Item.bulkCreate(rows, { updateOnDuplicate: ["quantity"], conflictAttributes: ["shipmentId", "sku"] });
    return listItems(shipment);
  },
  async findOrCreateItem(tenant, number) {
    const where = { shipmentId: (await findShipment(tenant, number)).id, sku: "f" };
    const results = await Promise.all([1, 2].map(() => Item.findOrCreate({ where, defaults: { quantity: 4 } })));
    return results.map(([item, isCreated]) => [item.quantity, isCreated]).sort();
  },
  async upsertShipment(tenant, number) {
    const { id, accountId, tracking } = await findShipment(tenant, number);
    return (await Shipment.upsert({ id, accountId, tracking, tags: ["upserted"] }))[0].status;
  },
  async deleteAndRestoreEvent(tenant, number) {
    const shipment = await findShipment(tenant, number);
    const [event] = await shipment.getEvents();
    await event.destroy();
    const deletedCount = await shipment.countEvents();
    await event.restore();
    return [deletedCount, await shipment.countEvents()];
  },
  async updateByStatus(tenant, number) {
    const { id } = await findAccount(tenant, number);
    return Shipment.update({ status: "delivered" }, { where: { accountId: id, status: ["draft", "booked"] } });
  },
  async updateInSnapshot(tenant, number) {
    const isolationLevel = Transaction.ISOLATION_LEVELS.REPEATABLE_READ;
    await sequelize.transaction({ isolationLevel }, async (transaction) => {
      const shipment = await findShipment(tenant, number, { transaction });
      await Item.increment("quantity", { where: { shipmentId: shipment.id }, transaction });
    }).catch((error) => {
      if (error.parent?.code !== SERIALIZATION_FAILURE) throw error;
      return steps.updateInSnapshot(tenant, number);
    });
  },
  async incrementSharedAccount(tenant, number) {
    await sequelize.transaction(async (transaction) => {
      const account = await Account.findOne({ where: { name: `shared-${number % 3}` }, lock: true, transaction });
      await account.update({ balance: account.balance + 1 }, { transaction });
    });
  },
  async listPage(tenant, number) {
    const { count, rows } = await Shipment.findAndCountAll({
      where: { tracking: { [Op.startsWith]: `${tenant}-` } }, include: [Account, Carrier, Item, Event], distinct: true,
      order: ["tracking"], limit: 4, offset: number % 3,
    });
    const formatRow = (row) => [row.tracking, row.status, row.account.balance, row.carrier.rate, row.items.length];
    return [count, rows.map(formatRow)];
  },
  async loadEagerly(tenant, number) {
    const account = await Account.findOne({
      where: { name: `${tenant}-${number % 3}` },
      include: { model: Shipment, where: { details: { number } }, include: [Carrier, { model: Item, separate: true }] },
    });
    const listQuantities = (row) => row.items.map((item) => item.quantity).sort();
    return account.shipments.map((row) => [row.tracking, row.carrier.rate, listQuantities(row)]);
  },
  async aggregateAccounts(tenant) {
    const where = { tracking: { [Op.startsWith]: `${tenant}-` } };
    return Item.sum("quantity", { include: { model: Shipment, attributes: [], where } });
  },
  async writeAuditEntry(tenant, number) {
    return (await AuditEntry.create({ message: `${tenant}-${number}` })).message;
  },
  async destroyShipment(tenant, number) {
    return number > 7 && Shipment.destroy({ where: { tracking: `${tenant}-${number - 4}` } });
  },
  async openAndCloseAccount(tenant, number) {
    const name = `closed-${tenant}`;
    const item = { sku: "a", quantity: number };
    const shipments = ["a", "b"].map((suffix) => ({ tracking: `${name}-${suffix}`, items: [item] }));
    const include = { model: Shipment, include: [Item] };
    await sequelize.transaction((transaction) => Account.create({ name, shipments }, { include, transaction }));
    const items = await listItems(await findShipment(name, "a"));
    await (await Account.findOne({ where: { name } })).destroy();
    return [items, await findShipment(name, "b")];
  },
};

if (process.argv[2] === "alter") {
  const schema = sequelize.getQueryInterface();
  await schema.addColumn("shipments", "note", DataTypes.STRING(10));
  await schema.changeColumn("shipments", "note", DataTypes.STRING(40));
  await schema.addColumn("items", "obsolete", DataTypes.INTEGER);
  await schema.removeColumn("items", "obsolete");
  await schema.addIndex("events", ["kind"]);
  process.exit();
} else if (process.argv[2] === "create") {
  await sequelize.sync();
  await Account.bulkCreate([0, 1, 2].map((number) => ({ name: `shared-${number}` })));
  process.exit();
}
console.log(JSON.stringify(Object.keys(steps)));
for await (const line of createInterface({ input: process.stdin })) {
  const request = JSON.parse(line);
  steps[request.step](request.tenant, request.number)
    .then((result) => ({ result }), (error) => ({ error: `${error} ${error.sql}` }))
    .then((reply) => console.log(JSON.stringify({ ...request, ...reply })));
}
await sequelize.close();
