# A freight application on ActiveRecord. See application_test.go for its protocol.
require "active_record"
require "json"

$stdout.sync = true
ActiveRecord::Migration.verbose = false
ActiveRecord::Base.establish_connection(url: ENV.fetch("DATABASE_URL"), pool: 8, checkout_timeout: 120)

SCHEMA = proc do
  create_table :carriers do |table|
    table.string :code, null: false, index: { unique: true }
    table.integer :rate, default: 0
  end
  create_table :accounts do |table|
    table.string :name, null: false, index: { unique: true }
    table.decimal :balance, precision: 12, scale: 2, default: 0
    table.integer :shipments_count, default: 0
    table.timestamps
  end
  create_table :shipments do |table|
    table.references :account, null: false, foreign_key: true
    table.references :carrier, foreign_key: true
    table.string :tracking, null: false, index: { unique: true }
    table.integer :status, :items_count, :lock_version, default: 0
    table.jsonb :details, default: {}
    table.timestamps
  end
  create_table :events do |table|
    table.references :account, :shipment, null: false, foreign_key: true
    table.string :kind
  end
  create_table :items do |table|
    table.references :shipment, null: false, foreign_key: true
    table.string :sku
    table.integer :quantity, default: 1
    table.index %i[shipment_id sku], unique: true
  end
  create_table(:audit_entries) { |table| table.text :message }
end

class AddNotes < ActiveRecord::Migration[6.1]
  def up
    add_column :shipments, :note, :string, limit: 10
    change_column :shipments, :note, :string, limit: 40
  end
end

class AddAndRemoveObsolete < ActiveRecord::Migration[6.1]
  def up
    add_column :items, :obsolete, :integer
    remove_column :items, :obsolete
  end
end

class IndexKinds < ActiveRecord::Migration[6.1]
  def up = add_index(:events, :kind)
end

class Carrier < ActiveRecord::Base; end
class AuditEntry < ActiveRecord::Base; end

class Account < ActiveRecord::Base
  has_many :shipments, dependent: :destroy
  has_many :items, through: :shipments
  validates :name, uniqueness: true
end

# With ignored_columns, a SELECT names its columns, so a prepared statement survives AddNotes without the proxy.
class Shipment < ActiveRecord::Base
  self.ignored_columns = %w[note]
  belongs_to :account, counter_cache: true, touch: true
  belongs_to :carrier, optional: true
  has_many :items, dependent: :destroy
  has_many :events, dependent: :delete_all
  accepts_nested_attributes_for :items, allow_destroy: true
  enum status: %i[draft booked delivered]
  validates :tracking, uniqueness: true
  after_create { events.create!(account_id: account_id, kind: "created") }
  scope :of_tenant, ->(tenant) { where("tracking LIKE ?", "#{tenant}-%").order(:tracking) }
end

class Event < ActiveRecord::Base
  belongs_to :shipment
end

class Item < ActiveRecord::Base
  belongs_to :shipment, counter_cache: true
  validates :sku, uniqueness: { scope: :shipment_id }
end

# Each public method is a step.
Steps = Struct.new(:tenant, :number) do
  def find_or_create_account = Account.find_or_create_by!(name: account_name).shipments_count

  def save_carrier = Carrier.find_or_initialize_by(code: carrier_code).update!(rate: number)

  def book_shipment
    items = %w[a b c].map { |sku| { sku: sku, quantity: number } }
    created = account.shipments.create!(
      tracking: tracking, carrier: Carrier.find_by!(code: carrier_code), details: { number: number },
      items_attributes: items
    )
    [created.reload.items_count, Shipment.joins(:carrier).where(id: created.id).pick(:rate)]
  end

  def validate_uniqueness
    duplicate = Account.find_by!(name: "shared-0").shipments.create(tracking: tracking)
    duplicate.errors.full_messages
  end

  def lock_and_update
    locked = shipment
    locked.with_lock do
      locked.booked!
      locked.update!(details: locked.details.merge(tags: ["é", "it's"]))
      locked.items.each { |item| item.increment!(:quantity) }
    end
    locked.reload.slice(:status, :details, :lock_version)
  end

  def detect_stale_object
    stale = shipment
    shipment.touch
    stale.delivered!
  rescue ActiveRecord::StaleObjectError => error
    error.message
  end

  def roll_back_savepoint
    parent = shipment
    Shipment.transaction do
      Shipment.transaction(requires_new: true) do
        parent.items.create!(sku: "undone")
        raise ActiveRecord::Rollback
      end
      Item.where(shipment_id: parent.id).create_or_find_by!(sku: "d")
    end
    parent.items.order(:sku).pluck(:sku)
  end

  def upsert_in_bulk
    parent = shipment
    keys = { account_id: parent.account_id, shipment_id: parent.id }
    Event.insert_all!(%w[loaded sent].map { |kind| keys.merge(kind: kind) })
    rows = %w[a e].map { |sku| { shipment_id: parent.id, sku: sku, quantity: 9 } }
    Item.upsert_all(rows, unique_by: %i[shipment_id sku]).length
  end

  def upsert_by_id
    rows = shipment.items.map { |item| item.slice(:id, :shipment_id, :sku).merge(quantity: item.quantity + 1) }
    Item.upsert_all(rows).length
  end

  def update_nested_attributes
    parent = shipment
    first, second = parent.items.order(:sku).first(2)
    parent.update!(items_attributes: [{ id: first.id, quantity: 3 }, { id: second.id, _destroy: true }])
    Shipment.reset_counters(parent.id, :items)
    parent.reload.items_count
  end

  def update_through_join = account.items.where(sku: "c").update_all("quantity = quantity + 1")

  def update_in_batches
    account.shipments.booked.in_batches(of: 2).update_all(status: :delivered)
    account.shipments.find_each(batch_size: 3).map(&:status).tally
  end

  def increment_shared_account
    shared = Account.find_by!(name: "shared-#{number % 3}")
    shared.with_lock { shared.update!(balance: shared.balance + 1) }
  end

  def update_in_snapshot
    identifier = shipment.id
    Shipment.transaction(isolation: :repeatable_read) do
      found = Shipment.find(identifier)
      found.items.find_by!(sku: "c").update!(quantity: found.carrier.rate + found.items.sum(:quantity))
    end
  rescue ActiveRecord::SerializationFailure
    retry
  end

  def list_page
    page = Shipment.of_tenant(tenant).includes(:account, :carrier, :items, :events).limit(4).offset(number % 3)
    page.map do |row|
      [row.tracking, row.account.shipments_count, row.carrier.rate, row.items.sum(&:quantity), row.events.size]
    end
  end

  def load_eagerly
    rows = account.shipments.eager_load(:items, :carrier).where("details @> ?", { number: number }.to_json).limit(2)
    rows.map { |row| [row.tracking, row.carrier.rate, row.items.map(&:sku).sort] }
  end

  def aggregate_accounts
    Account.where("name LIKE ?", "#{tenant}-%").joins(:items).group(:name).order(:name).sum(:quantity)
  end

  def write_audit_entry
    AuditEntry.transaction do
      AuditEntry.create!(message: shipment.tracking)
      Shipment.of_tenant(tenant).where(tracking: AuditEntry.select(:message)).count
    end
  end

  def destroy_shipment = number > 7 && Shipment.destroy_by(tracking: "#{tenant}-#{number - 4}").size

  def open_and_close_account
    name = "closed-#{tenant}"
    shipments = %w[a b].map { |suffix| Shipment.new(tracking: "#{name}-#{suffix}", items: [Item.new(quantity: 2)]) }
    Account.create!(name: name, shipments: shipments)
    quantity = Shipment.find_by!(tracking: "#{name}-a").items.sum(:quantity)
    [quantity, Account.find_by!(name: name).destroy!.shipments_count, Account.exists?(name: name)]
  end

  private

  def account_name = "#{tenant}-#{number % 3}"
  def carrier_code = "#{tenant}-#{number / 2}"
  def tracking = "#{tenant}-#{number}"
  def account = Account.find_by!(name: account_name)
  def shipment = Shipment.find_by!(tracking: tracking)
end

def answer_request(request)
  steps = Steps.new(request["tenant"], request["number"])
  request.merge(result: ActiveRecord::Base.connection_pool.with_connection { steps.public_send(request["step"]) })
rescue StandardError => error
  request.merge(error: "#{error.inspect} #{error.try(:sql)}")
end

if ARGV == ["alter"]
  migrations = [AddNotes, AddAndRemoveObsolete, IndexKinds].each.with_index(2).map { |type, version| type.new(type.name, version) }
  ActiveRecord::Migrator.new(:up, migrations, ActiveRecord::SchemaMigration).migrate
  exit
elsif ARGV == ["create"]
  ActiveRecord::Schema.define(&SCHEMA)
  3.times { |number| Account.create!(name: "shared-#{number}") }
  exit
end
step_names = Steps.public_instance_methods(false).grep_v(/^(tenant|number)/)
puts step_names.sort_by { |name| Steps.instance_method(name).source_location }.to_json
$stdin.each_line { |line| Thread.new { $stdout.write("#{answer_request(JSON.parse(line)).to_json}\n") } }
