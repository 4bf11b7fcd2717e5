# Prints what ActiveRecord's migrations and models return from the database at $DATABASE_URL.
require "active_record"

URL = ENV.fetch("DATABASE_URL")
ActiveRecord::Migration.verbose = false
ActiveRecord::Base.establish_connection(url: URL, statement_limit: 3, variables: { lock_timeout: "7min" })

class Order < ActiveRecord::Base; end

class CreateOrders < ActiveRecord::Migration[6.1]
  def change
    create_table(:orders) { |table| table.string :name, index: { unique: true } }
  end
end

class AddAmount < ActiveRecord::Migration[6.1]
  disable_ddl_transaction!

  def change
    add_column :orders, :amount, :integer, default: 0
    add_index :orders, :amount, algorithm: :concurrently
  end
end

MIGRATIONS = [CreateOrders.new("CreateOrders", 1), AddAmount.new("AddAmount", 2)].freeze
OTHERS = Array.new(2) { PG.connect(URL) }

# The migrator holds a session-level advisory lock.
def migrate(direction, version)
  ActiveRecord::Migrator.new(direction, MIGRATIONS, ActiveRecord::SchemaMigration, version).migrate
end

# Prints value, and lets each of others hold a server connection at once.
def report(label, value, others = OTHERS)
  timeouts = others.map { |other| other.exec("BEGIN; SHOW lock_timeout").values }
  others.each { |other| other.exec("COMMIT") }
  p [label, value, timeouts, Order.connection.select_value("SHOW lock_timeout")]
end

migrate(:up, 1)
4.times { |index| report "create", Order.create!(name: "order #{index}").attributes }
report "find", Order.find(1).attributes
migrate(:up, 2)
# The prepared statement's result has changed, so ActiveRecord prepares it again.
report "find after the migration", Order.find(1).attributes
Order.reset_column_information
Order.transaction do
  Order.lock.find(2).update!(amount: 5)
  Order.transaction(requires_new: true) do
    Order.update_all(amount: 9)
    Order.create!(name: "order 0")
  end
rescue ActiveRecord::RecordNotUnique => error
  puts error.message
end
# Above statement_limit, ActiveRecord evicts its prepared statements with DEALLOCATE.
2.times do
  [{ id: 2 }, { name: "order 1" }, { amount: 5 }, { id: 2, amount: 5 }].each do |condition|
    report "find_by", Order.find_by(condition).attributes
  end
end
report "lock", Order.connection.get_advisory_lock(2), OTHERS.take(1)
p OTHERS.first.exec("SELECT pg_try_advisory_xact_lock(2)").values
report "unlock", Order.connection.release_advisory_lock(2)
Order.connection.reset!
report "reset", Order.find_each(batch_size: 3).map(&:amount)
migrate(:down, 0)
report "reverse", Order.connection.table_exists?(:orders)
