// Usage: node sqlite.js FILE STATEMENT [PARAMETER...]
// Runs one statement, and prints the first column of its first row, if any.
import Database from 'better-sqlite3'

const [file, text, ...parameters] = process.argv.slice(2)
const statement = new Database(file, { fileMustExist: true }).prepare(text)
if (statement.reader) {
  process.stdout.write(String(statement.pluck().get(parameters) ?? ''))
} else {
  statement.run(parameters)
}
